//! Passes requests to the decision log, and keeps the ratchets in step with the state that it adopts.
//!
//! A copy of a deployment has its voting keys, so the states of a recovered copy verify. A replica
//! therefore follows only a recovery that its own host has permitted.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::convert::Infallible;

use onesum_log::{CertifiedState, Command, Host, RecoveryBase, Response};
use onesum_protocol::{
    Attestation, Certificate, DESCRIPTOR_LOOKAHEAD, Descriptor, Digest, Genesis, Hashable,
    LinkKind, Outcome, PublicKey, Release, RoundNumber, Signed, TaskId, TaskSpec,
};

use super::accumulators::AccumulatorCache;
use super::release::{check_member_count, check_outcome, check_release};
use super::tasks::TaskTable;
use super::{RATCHET_SOURCE_CONTEXT, Replica};
use crate::message::{Refusal, Reply};
use crate::ratchet::Ratchet;
use crate::state::{Membership, TaskRecord};

const FIRST_LINK_CONTEXT: &str = "onesum v7 ratchet";

impl Replica {
    pub(super) fn handle_log_request(
        &mut self,
        request: &onesum_log::Request,
    ) -> Result<Reply, Refusal> {
        match request {
            onesum_log::Request::AdoptState(certified) => {
                self.check_consent(certified)?;
                self.check_earlier_rounds(certified)?;
            }
            onesum_log::Request::OfferKey { .. } if self.state.earlier_state.is_some() => {
                let reason = "the request does not show the genesis";
                return Err(Refusal::EarlierState(reason.into()));
            }
            onesum_log::Request::SignLink(link_request) => self.check_base(&link_request.base)?,
            _ => {}
        }
        self.run_log_request(request)
    }

    /// Adopts the public part of a state file that was copied, which needs no consent: the host supplied it.
    /// A replica that refuses the state merely starts without one.
    pub fn adopt_copied_state(&mut self, certified: CertifiedState) {
        let _ = self.run_log_request(&onesum_log::Request::AdoptState(Box::new(certified)));
    }

    /// An offer replaces a state of an earlier release on the disk, and so erases its ratchet. Before
    /// that, the operator can still go back to that release.
    pub(super) fn offer_for_link(
        &mut self,
        base: &RecoveryBase,
        recovery_count: u32,
    ) -> Result<Reply, Refusal> {
        self.check_base(base)?;
        let target_digest = base.to_proposal(recovery_count).digest();
        self.run_log_request(&onesum_log::Request::OfferKey { target_digest })
    }

    pub(super) fn describe_round(
        &self,
        task_id: TaskId,
        number: RoundNumber,
    ) -> Result<Reply, Refusal> {
        let (round, record) = self.require_round(task_id, number, DESCRIPTOR_LOOKAHEAD)?;
        let public_key = record.ratchet.derive_round_key(&round).to_public_key();
        let host = LogHost {
            tasks: &self.tasks,
            accumulators: &self.accumulators,
            permit: None,
            attestation: &self.attestation,
            refusal: Cell::default(),
        };
        let described = self.log.describe_round(task_id, number, &public_key, &host);
        let (descriptor, vote, round_key) = described.map_err(|_| Refusal::NotMember)?;
        Ok(Reply::Descriptor {
            link_digest: self.require_member()?.0.link_digest,
            descriptor,
            vote,
            round_key: round_key.map(Box::new),
        })
    }

    fn run_log_request(&mut self, request: &onesum_log::Request) -> Result<Reply, Refusal> {
        let previous = (self.log.state()).map(|held| (held.digest(), held.state().recovery_count));
        let host = LogHost {
            tasks: &self.tasks,
            accumulators: &self.accumulators,
            permit: self.find_implied_permit(request).or(self.permits.unused),
            attestation: &self.attestation,
            refusal: Cell::default(),
        };
        let Ok(response) = self.log.handle_request(request, &host).commit(|_| {
            self.is_changed = true;
            Ok::<_, Infallible>(())
        });
        if let Some(refusal) = host.refusal.take() {
            return Err(refusal);
        }
        if !self.is_persistent && matches!(response, Response(Ok(onesum_log::Reply::Offer(_)))) {
            (self.is_persistent, self.is_changed) = (true, true);
        }
        if self.log.state().map(|held| held.digest()) != previous.map(|(digest, _)| digest) {
            self.follow_state(previous.map(|(_, recovery_count)| recovery_count));
        }
        Ok(Reply::Log(response))
    }

    /// A retirement gives nobody a new right, and hosts have permitted each key that remains. So it needs no
    /// permit of its own, once this host has installed a binary that remains.
    fn find_implied_permit(&self, request: &onesum_log::Request) -> Option<Digest> {
        let onesum_log::Request::CastVote {
            command: Command::ChangeRoster(change),
            ..
        } = request
        else {
            return None;
        };
        let (state, roster) = (self.log.state()?.state(), &change.roster);
        (roster.is_retirement_from(&state.roster)
            && (roster.measurements).contains(&self.attestation.statement.measurement))
        .then(|| state.propose_roster(roster).digest())
    }

    /// Creates, steps or erases the ratchets, after the log has adopted another state.
    fn follow_state(&mut self, previous_recovery_count: Option<u32>) {
        self.round_keys.clear();
        let earlier_state = self.state.earlier_state.take();
        let Some(verified) = self.log.state().filter(|_| self.log.is_member()) else {
            return self.leave_log();
        };
        self.tasks.follow_state(verified);
        let state = verified.state();
        // A join needs an offer for a state of the same log. So this key signed the log's first link.
        let is_signer = previous_recovery_count != Some(state.recovery_count);
        if is_signer {
            (self.state.membership, self.is_caught_up) = (None, false);
        }
        // Only a genesis with count 0 continues the round numbers of a state that may be reverted.
        let may_be_reverted = state.recovery_count == 0
            && earlier_state.is_some_and(|earlier| earlier.is_unconfirmed);
        // A reverted state may have lost the watermarks of a task that it does not know yet.
        let is_unconfirmed = (self
            .state
            .membership
            .iter()
            .flat_map(|held| held.tasks.values()))
        .any(|record| record.unconfirmed_start.is_some());
        let has_joined = self.state.membership.is_none() && !is_signer;
        (self.state.ledger_marks).retain(|task_id, _| state.tasks.contains_key(task_id));
        let membership = self.state.membership.get_or_insert_with(|| Membership {
            is_admitted: is_signer,
            tasks: BTreeMap::new(),
        });
        (membership.tasks).retain(|task_id, _| state.tasks.contains_key(task_id));
        for (&task_id, task) in &state.tasks {
            let record = membership.tasks.entry(task_id).or_insert_with(|| {
                let secret = self.ratchet_source.derive_secret(FIRST_LINK_CONTEXT, &[]);
                self.ratchet_source =
                    (self.ratchet_source).derive_secret(RATCHET_SOURCE_CONTEXT, &[]);
                TaskRecord {
                    ratchet: Ratchet {
                        round: task.next_round,
                        secret,
                    },
                    watermarks: BTreeMap::new(),
                    unconfirmed_start: (may_be_reverted
                        || is_unconfirmed
                        || !membership.is_admitted)
                        .then_some(self.boot_nonce),
                    needs_repair: has_joined,
                }
            });
            record.advance_to(task.next_round);
        }
        (self.accumulators)
            .retain_rounds(|(task_id, round)| state.find_descriptor(task_id, round).is_some());
    }

    /// Erases what belonged to a member. A replaced process takes a new key unless it has been a voter
    /// and its successor may be running: the two would then displace each other.
    fn leave_log(&mut self) {
        (self.state.membership, self.is_caught_up) = (None, false);
        self.accumulators = AccumulatorCache::default();
        let own_index = usize::from(self.config.replica_index);
        let has_successor = (self.log.state())
            .is_some_and(|held| matches!(held.state().ballot_keys.get(own_index), Some(Some(_))));
        if self.log.is_replaced()
            && !(self.has_been_voter && has_successor)
            && let Some((seed, attestation)) = self.spare_key.take()
            && let Ok(log) = onesum_log::Replica::restore(
                self.config.clone(),
                &self.log.encode_record(),
                seed.as_bytes(),
            )
        {
            (self.log, self.attestation) = (log, attestation);
        }
    }

    /// Refuses a state of a later log, unless the replica signed that log's first link or its host has
    /// permitted it. A replica without ratchets or a pending signature also takes the first log.
    fn check_consent(&self, certified: &CertifiedState) -> Result<(), Refusal> {
        let held_links = self
            .log
            .state()
            .map_or(&[][..], |held| held.chain().links());
        let signed_digest = self.log.signed_link_digest();
        let awaits_link = signed_digest
            .is_some_and(|digest| held_links.iter().all(|held| held.link.digest() != digest));
        let is_later_log = (self.log.state())
            .is_none_or(|held| certified.state.recovery_count > held.state().recovery_count);
        let first_link = (certified.links.iter().map(|signed| &signed.link))
            .rfind(|link| !matches!(link.proposal.kind, LinkKind::RosterChange));
        let Some(link) = first_link.filter(|_| is_later_log) else {
            return Ok(());
        };
        let proposal_digest = link.proposal.digest();
        if (self.log.is_member() || awaits_link || link.proposal.recovery_count > 0)
            && signed_digest != Some(link.digest())
            && (!self.permits.recoveries.contains(&proposal_digest)
                || self.log.has_used_permit(proposal_digest))
        {
            return Err(Refusal::RecoveryNotPermitted { proposal_digest });
        }
        Ok(())
    }

    /// Refuses a new log that does not continue the replica's state of an earlier release.
    fn check_base(&self, base: &RecoveryBase) -> Result<(), Refusal> {
        let (genesis, last_outcome) = match base {
            RecoveryBase::Genesis {
                genesis,
                last_outcome,
                ..
            } => (genesis, last_outcome.as_deref()),
            RecoveryBase::State { certified, .. } => return self.check_earlier_rounds(certified),
        };
        let anchor = &self.config.anchor;
        let task = &self.tasks.first_task;
        (self.state.earlier_state).map_or(Ok(()), |earlier_state| {
            let owner_keys = &anchor.authorities.owner_keys;
            earlier_state.check_genesis((task, owner_keys), genesis, last_outcome)
        })
    }

    /// Refuses a log that repeats a round in which an earlier release of this replica took part.
    fn check_earlier_rounds(&self, certified: &CertifiedState) -> Result<(), Refusal> {
        let kind = (certified.links.first()).map(|signed| &signed.link.proposal.kind);
        match (&self.state.earlier_state, kind) {
            (Some(earlier_state), Some(LinkKind::Genesis(genesis))) => {
                earlier_state.check_first_round(genesis).map(drop)
            }
            _ => Ok(()),
        }
    }
}

/// Answers the log's questions during one request.
struct LogHost<'a> {
    tasks: &'a TaskTable,
    accumulators: &'a AccumulatorCache,
    permit: Option<Digest>,
    attestation: &'a Signed<Attestation>,
    /// Why a check failed. The log passes on only a message, and the caller needs the fields.
    refusal: Cell<Option<Refusal>>,
}

impl LogHost<'_> {
    fn record_refusal(&self, result: Result<(), Refusal>) -> Result<(), String> {
        result.map_err(|refusal| {
            let message = refusal.to_string();
            self.refusal.set(Some(refusal));
            message
        })
    }
}

impl Host for LogHost<'_> {
    fn check_release(
        &self,
        descriptor: &Descriptor,
        release: Option<&Release>,
    ) -> Result<(), String> {
        let Some(release) = release else {
            return Ok(());
        };
        let accumulator = (self.accumulators).get((descriptor.task_id(), descriptor.round));
        let task = self.tasks.get_task(descriptor);
        // Every quorum has two indexes with seeds. If those without refused, it would need all four.
        let has_seeds = self.attestation.statement.replica_index < descriptor.seed_count;
        self.record_refusal(task.and_then(|task| match has_seeds {
            true => check_release(task, accumulator, release),
            false => check_member_count(task, release.members),
        }))
    }

    fn check_outcome(&self, outcome: &Outcome, release: Option<&Release>) -> Result<(), String> {
        let task = self.tasks.get_task(&outcome.descriptor);
        self.record_refusal(task.and_then(|task| check_outcome(task, outcome, release)))
    }

    /// A delegate must not weaken what the trust file pins, even together with an aggregator.
    fn check_first_task_spec(&self, spec: &TaskSpec) -> Result<(), String> {
        (self.tasks.first_task.check_first_task_spec(spec)).map_err(|error| error.to_string())
    }

    /// [`Replica::check_base`] has run before the log.
    fn check_genesis(&self, _: &Genesis, _: Option<&Certificate<Outcome>>) -> Result<(), String> {
        Ok(())
    }

    fn get_permit(&self) -> Option<Digest> {
        self.permit
    }

    fn attest_key(&self, _: PublicKey) -> Signed<Attestation> {
        self.attestation.clone()
    }
}
