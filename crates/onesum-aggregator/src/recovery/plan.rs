//! Decides what a ledger lacks, as a pure function of the ledger and the evidence.

use std::collections::BTreeSet;

use onesum_protocol::RoundNumber;
use onesum_quorum::{Exclusion, SharedMembers, Watermark};
use onesum_state::ledger::matches_watermark;

/// How far a ledger has got, or must get.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Progress {
    /// The first round without an outcome.
    pub pending_round: RoundNumber,
    pub open_round: RoundNumber,
    /// The closed rounds that must be aborted, because their log may lack receipted members.
    pub lost_rounds: BTreeSet<RoundNumber>,
}

/// Returns the least progress that includes `ledger` and agrees with the evidence: the latest
/// `certified_round`, and authentic `watermarks`. `can_stay_open` says whether a watermark's round was
/// open, and its log has the watermark's refusals.
///
/// Evidence follows the ledger's writes. So for an intact ledger that was read after the evidence,
/// the result equals `ledger`.
pub(super) fn plan_recovery(
    ledger: &Progress,
    get_members: impl Fn(RoundNumber) -> SharedMembers,
    can_stay_open: impl Fn(&Watermark) -> bool,
    certified_round: Option<RoundNumber>,
    watermarks: &[Watermark],
) -> Progress {
    let mut plan = ledger.clone();
    if let Some(round) = certified_round {
        plan.pending_round = plan.pending_round.max(round.next());
        plan.open_round = plan.open_round.max(round.next());
    }
    for watermark in watermarks {
        let round = watermark.round;
        if round < plan.pending_round {
            continue;
        }
        // A round that lost a refusal ends with the watermark's members, since any later one could
        // be the refused device.
        let mut watermark = *watermark;
        if watermark.exclusion != Exclusion::None && !can_stay_open(&watermark) {
            watermark.exclusion = Exclusion::All;
        }
        let is_lost = !matches_watermark(&get_members(round).read(), &watermark);
        if is_lost {
            plan.lost_rounds.insert(round);
        }
        let must_close = is_lost || watermark.exclusion.is_final();
        plan.open_round = plan
            .open_round
            .max(if must_close { round.next() } else { round });
    }
    plan
}

#[cfg(test)]
mod tests {
    use onesum_protocol::Entry;
    use onesum_protocol::testing::Fixture;
    use onesum_quorum::testing::share_members;

    use super::*;

    /// Round 2 is closed with members 0 and 1, and round 3 is open with the same.
    fn plan(certified_round: u64, marks: &[(u64, &[usize], bool)]) -> (u64, u64, Vec<u64>) {
        plan_with_exclusion(certified_round, marks, Exclusion::None)
    }

    /// Each watermark that is not final has `exclusion`, and no log has a refusal.
    fn plan_with_exclusion(
        certified_round: u64,
        marks: &[(u64, &[usize], bool)],
        exclusion: Exclusion,
    ) -> (u64, u64, Vec<u64>) {
        let fixture = Fixture::new(1);
        let round = fixture.derive_round(RoundNumber::FIRST);
        let entries = [0, 1, 2].map(|index| fixture.sign_cheap_entry(&round, index));
        let get_members =
            |round: RoundNumber| share_members(&entries[..if round.0 <= 3 { 2 } else { 0 }]);
        let build_watermark = |&(round, indexes, is_final): &(u64, &[usize], bool)| {
            let members: Vec<Entry> = indexes.iter().map(|&index| entries[index]).collect();
            Watermark {
                task_id: fixture.trust.task.id(),
                round: RoundNumber(round),
                members: share_members(&members).read().to_set(),
                generation: 0,
                exclusion: if is_final { Exclusion::All } else { exclusion },
            }
        };
        let watermarks: Vec<_> = marks.iter().map(build_watermark).collect();
        let ledger = Progress {
            pending_round: RoundNumber(2),
            open_round: RoundNumber(3),
            lost_rounds: BTreeSet::new(),
        };
        let certified_round = Some(RoundNumber(certified_round));
        let plan = plan_recovery(
            &ledger,
            get_members,
            |_| false,
            certified_round,
            &watermarks,
        );
        assert_eq!(
            plan_recovery(&plan, get_members, |_| false, certified_round, &watermarks),
            plan
        );
        let lost_rounds = plan.lost_rounds.iter().map(|round| round.0).collect();
        (plan.pending_round.0, plan.open_round.0, lost_rounds)
    }

    #[test]
    fn an_intact_ledger_needs_nothing() {
        let marks = [
            (1, &[2][..], true),
            (2, &[0, 1], true),
            (3, &[0], false),
            (3, &[0, 1], false),
        ];
        assert_eq!(plan(1, &marks), (2, 3, vec![]));
    }

    #[test]
    fn a_longer_or_different_watermark_loses_only_its_round() {
        for is_final in [false, true] {
            for indexes in [&[0, 1, 2][..], &[0, 2], &[1]] {
                assert_eq!(plan(1, &[(2, indexes, is_final)]), (2, 3, vec![2]));
                assert_eq!(plan(1, &[(3, indexes, is_final)]), (2, 4, vec![3]));
                assert_eq!(plan(1, &[(6, indexes, is_final)]), (2, 7, vec![6]));
            }
        }
    }

    #[test]
    fn a_lost_close_is_repeated_and_loses_the_round_only_if_members_followed() {
        assert_eq!(plan(1, &[(3, &[0, 1], true)]), (2, 4, vec![]));
        assert_eq!(plan(1, &[(4, &[], false)]), (2, 4, vec![]));
        assert_eq!(plan(1, &[(3, &[0], true)]), (2, 4, vec![3]));
    }

    #[test]
    fn a_lost_refusal_closes_the_round_and_loses_it_only_if_members_followed() {
        let (count, digest) = (1, Default::default());
        let plan = |marks| plan_with_exclusion(1, marks, Exclusion::Refused { count, digest });
        assert_eq!(plan(&[(3, &[0, 1], false)]), (2, 4, vec![]));
        assert_eq!(plan(&[(3, &[0], false)]), (2, 4, vec![3]));
    }

    #[test]
    fn a_certified_round_is_adopted_whatever_its_watermarks_say() {
        assert_eq!(plan(2, &[(2, &[2], true)]), (3, 3, vec![]));
        assert_eq!(plan(20, &[(20, &[2], true)]), (21, 21, vec![]));
        assert_eq!(plan(20, &[(21, &[2], false)]), (21, 22, vec![21]));
    }
}
