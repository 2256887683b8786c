//! Links that a fixture's owners and replicas sign without a log.

use super::{Fixture, derive_key, derive_seed, list_public_keys, sign_votes};
use crate::legacy::{self, SignedEpoch};
use crate::{
    Authorities, Boundary, DESCRIPTOR_LOOKAHEAD, Digest, EpochChain, Genesis, GenesisTask,
    Hashable, Link, LinkKind, LinkProposal, OWNER_THRESHOLD, Outcome, Policy, ReplicaSet, Roster,
    RoundNumber, SignedLink, SignedPolicy, Task, get_round_range,
};

impl Fixture {
    /// Returns this deployment as its trust file describes it.
    #[must_use]
    pub fn without_genesis(&self) -> Self {
        self.with_links(Vec::new())
    }

    /// Returns this deployment of release 0.4 after a recovery at `first_round`, whose gap follows `last_outcome`.
    #[must_use]
    pub fn recover_legacy(&self, last_outcome: Option<&Outcome>, first_round: RoundNumber) -> Self {
        let task = &self.trust.task;
        let epoch = legacy::Epoch {
            previous_digest: task.digest(),
            recovery_count: task.legacy_recovery_count() + 1,
            parameters: legacy::Parameters {
                first_round,
                ..task.parameters().into()
            },
            gap_start: last_outcome.map_or(RoundNumber::FIRST, |last| last.round().next()),
            last_outcome_digest: last_outcome.map(Outcome::digest).unwrap_or_default(),
            absent_replica: None,
            nonce: derive_seed("epoch", first_round.0),
        };
        let [first_key, second_key, _] = &self.owner_keys;
        let mut epochs = task.to_chain().legacy_epochs().to_vec();
        epochs.push(SignedEpoch::sign(epoch, [first_key, second_key]));
        let trust = self
            .trust
            .with_epochs(&EpochChain::from_legacy_epochs(epochs));
        self.with_trust(trust.expect("the test's epoch is valid"))
    }

    /// Returns this deployment after a genesis that follows `last_outcome` and continues at `first_round`.
    #[must_use]
    pub fn migrate(&self, last_outcome: Option<&Outcome>, first_round: RoundNumber) -> Self {
        let genesis = Genesis::continue_task(&self.trust.task, last_outcome, first_round);
        let GenesisTask {
            gap_start,
            last_outcome_digest,
            ..
        } = genesis.tasks[0];
        let boundary = Boundary {
            task_id: self.trust.task.id(),
            first_round,
            gap_start,
            last_outcome_digest,
        };
        self.append_link(self, 0, LinkKind::Genesis(genesis), boundary)
    }

    /// Returns this deployment after recovery `recovery_count`, whose gap follows `last_outcome`.
    #[must_use]
    pub fn recover(&self, last_outcome: Option<&Outcome>, recovery_count: u32) -> Self {
        let boundary = Boundary {
            first_round: *get_round_range(recovery_count).start(),
            ..self.build_boundary(last_outcome)
        };
        let kind = LinkKind::Recovery {
            base_digest: Digest::default(),
            absent_indexes: Vec::new(),
            nonce: [0; 32],
        };
        self.append_link(self, recovery_count, kind, boundary)
    }

    /// Like [`Self::recover`] without an outcome, from a state that has this created task.
    #[must_use]
    pub fn recover_created_task(&self, recovery_count: u32) -> Self {
        let mut links = self
            .recover(None, recovery_count)
            .trust
            .task
            .links()
            .to_vec();
        let mut link = links.pop().expect("a recovery adds a link").link;
        let task_id = self.trust.task.id();
        (link.boundaries).push(Boundary::for_new_task(task_id, recovery_count));
        link.boundaries.sort_by_key(|boundary| boundary.task_id);
        links.push(self.sign_link(link));
        self.with_links(links)
    }

    /// Returns this deployment after a roster change that follows `last_outcome`. `edit` may change the
    /// private keys and `trust.measurements`.
    #[must_use]
    pub fn change_roster(
        &self,
        last_outcome: Option<&Outcome>,
        edit: impl FnOnce(&mut Self),
    ) -> Self {
        let mut next = self.clone();
        edit(&mut next);
        let (recovery_count, boundary) = (
            self.trust.task.recovery_count(),
            self.build_boundary(last_outcome),
        );
        self.append_link(&next, recovery_count, LinkKind::RosterChange, boundary)
    }

    /// [`Self::change_roster`] from four replicas to six.
    #[must_use]
    pub fn grow(&self, last_outcome: Option<&Outcome>) -> Self {
        self.change_roster(last_outcome, |next| {
            for index in 4..6 {
                next.voting_keys.push(derive_key("voting", index));
                next.platform_keys.push(derive_key("platform", index));
                next.ballot_keys.push(derive_key("ballot", index));
            }
        })
    }

    /// Signs the next policy, after `edit`.
    pub fn sign_policy(&self, edit: impl FnOnce(&mut Policy)) -> SignedPolicy {
        let mut policy = self.trust.draft_policy();
        edit(&mut policy);
        SignedPolicy {
            owner_votes: sign_votes(&policy, &self.owner_keys[..OWNER_THRESHOLD]),
            policy,
        }
    }

    /// Returns this deployment with the policy of [`Self::sign_policy`].
    #[must_use]
    pub fn set_policy(&self, edit: impl FnOnce(&mut Policy)) -> Self {
        self.with_chain(
            &self
                .trust
                .task
                .to_chain()
                .with_policy(Some(self.sign_policy(edit))),
        )
    }

    /// Returns the roster of this fixture's keys.
    pub fn to_roster(&self) -> Roster {
        Roster {
            deployment_id: self.trust.task.deployment_id(),
            authorities: Authorities {
                voting_keys: list_public_keys(&self.voting_keys),
                owner_keys: self.owner_keys.each_ref().map(|key| key.public_key()),
            },
            platform_keys: list_public_keys(&self.platform_keys),
            enrolment_keys: vec![self.enrolment_key.public_key()],
            delegated_enrolment_keys: Vec::new(),
            measurements: self.trust.measurements.clone(),
        }
    }

    /// Signs any `link` with the votes that its kind needs.
    pub fn sign_link(&self, link: Link) -> SignedLink {
        let signer_count = match link.proposal.kind {
            LinkKind::RosterChange => {
                ReplicaSet::from_valid_count(self.voting_keys.len()).quorum_size()
            }
            _ => self.voting_keys.len(),
        };
        let mut replica_votes = sign_votes(&link, &self.voting_keys[..signer_count]);
        replica_votes.retain(|vote| !link.proposal.absent_indexes().contains(&vote.signer_index));
        SignedLink {
            owner_votes: sign_votes(&link.proposal, &self.owner_keys[..OWNER_THRESHOLD]),
            replica_votes,
            link,
        }
    }

    /// Returns the boundary without a gap after `last_outcome`, or the last link's if that is later.
    fn build_boundary(&self, last_outcome: Option<&Outcome>) -> Boundary {
        let last = self
            .trust
            .task
            .links()
            .last()
            .expect("the task has a genesis")
            .link
            .boundaries[0];
        let last_outcome = last_outcome.filter(|outcome| outcome.round() >= last.first_round);
        let first_round = last_outcome.map_or(last.first_round, |outcome| outcome.round().next());
        Boundary {
            first_round,
            gap_start: first_round,
            last_outcome_digest: last_outcome.map_or(last.last_outcome_digest, Outcome::digest),
            ..last
        }
    }

    fn append_link(
        &self,
        next: &Self,
        recovery_count: u32,
        kind: LinkKind,
        boundary: Boundary,
    ) -> Self {
        let task = &self.trust.task;
        let proposal = LinkProposal {
            previous_digest: task.link_digest().unwrap_or(task.deployment_id()),
            recovery_count,
            roster: next.to_roster(),
            kind,
        };
        let link = Link::new(proposal, task.links().len() as u64, &[], vec![boundary]);
        next.with_links([task.links(), &[self.sign_link(link)]].concat())
    }

    fn with_links(&self, links: Vec<SignedLink>) -> Self {
        self.with_chain(
            &EpochChain::from_links(links).with_policy(self.trust.task.policy().cloned()),
        )
    }

    fn with_chain(&self, chain: &EpochChain) -> Self {
        let trust = self.trust.with_epochs(chain);
        self.with_trust(trust.expect("the test's link is valid"))
    }
}

/// Returns the digest and the replica set of the last link that began by `round`.
pub(super) fn find_link(task: &Task, round: RoundNumber) -> (Digest, ReplicaSet) {
    let mut links = task.links().iter().map(|signed| &signed.link);
    links
        .rfind(|link| (link.find_boundary(task.id())).is_none_or(|own| own.first_round <= round))
        .map_or((Digest::default(), task.replica_set()), |link| {
            (link.digest(), link.proposal.roster.replica_set())
        })
}

/// Returns the number of replicas when the log of the epoch `task` would have described `round`.
pub(super) fn find_seed_count(task: &Task, round: RoundNumber) -> u8 {
    let mut links = task.links().iter().map(|signed| &signed.link);
    let link = links.rfind(|link| {
        link.proposal.kind != LinkKind::RosterChange
            || link.boundaries[0]
                .first_round
                .advance_by(DESCRIPTOR_LOOKAHEAD)
                <= round
    });
    (link.map_or(task.replica_set(), |link| {
        link.proposal.roster.replica_set()
    }))
    .replica_count()
}
