//! A task with its running replicas, and its owners' part in each link.

use std::sync::Arc;

use onesum_enclave::Secret;
use onesum_enclave::message::{Reply, Request};
use onesum_log::{
    self as log, CertifiedState, LogState, RecoveryBase, RecoveryRequest, VerifiedState,
};
use onesum_protocol::testing::Fixture;
use onesum_protocol::{
    Hashable, OWNER_THRESHOLD, Roster, SigningKey, TaskParameters, generate_secret,
};

use super::TestReplica;
use super::platform::MemoryPlatform;
use crate::{LinkRequest, Quorum, ReplicaLink};

/// A task with its running replicas.
pub struct TestReplicas {
    /// The trust and every key but the ballot and round keys; `derive_device` and `prepare` play the
    /// devices. Rounds must come from [`Quorum::fetch_announcement`], not from `derive_round`.
    pub fixture: Fixture,
    /// The replicas, by index.
    pub replicas: Vec<Arc<TestReplica>>,
}

impl TestReplicas {
    /// Starts a task of `dimension` 32-bit values on four replicas.
    pub fn new(dimension: u32) -> Self {
        Self::with_parameters(|parameters| parameters.dimension = dimension)
    }

    /// Like [`Self::new`], for a task whose default parameters `edit` changes.
    pub fn with_parameters(edit: impl FnOnce(&mut TaskParameters)) -> Self {
        Self::with_replica_count(4, edit)
    }

    /// Starts 4 or 6 replicas, and has them sign and adopt their genesis. Keys repeat across runs.
    pub fn with_replica_count(
        replica_count: usize,
        edit: impl FnOnce(&mut TaskParameters),
    ) -> Self {
        let mut enclave = Self::without_genesis(replica_count, edit);
        enclave.complete_link(&enclave.sign_genesis());
        enclave
    }

    /// Like [`Self::with_replica_count`], but the replicas are empty and have only their permits, as
    /// `onesum init` leaves them.
    pub fn without_genesis(replica_count: usize, edit: impl FnOnce(&mut TaskParameters)) -> Self {
        let root_secrets =
            Vec::from_iter((0..replica_count as u8).map(|index| Secret::from_bytes([index; 32])));
        let voting_keys = Vec::from_iter(root_secrets.iter().map(Secret::derive_voting_key));
        let edit_parameters = |parameters: &mut TaskParameters| {
            parameters.voting_keys = voting_keys.iter().map(SigningKey::public_key).collect();
            edit(parameters);
        };
        let mut fixture = Fixture::without_links(replica_count, edit_parameters);
        fixture.voting_keys = voting_keys;
        let start_replica = |(replica_index, root_secret): (u8, _)| {
            TestReplica::start(MemoryPlatform {
                trust: fixture.trust.clone(),
                replica_index,
                root_secret,
                platform_key: fixture.platform_keys[usize::from(replica_index)].clone(),
                disk: Arc::default(),
                secret_count: Arc::default(),
            })
        };
        let replicas = (0..).zip(root_secrets).map(start_replica).collect();
        let enclave = Self { fixture, replicas };
        enclave.permit_link(&enclave.sign_genesis());
        enclave
    }

    /// Signs the first link. A task whose `first_round` is above 1 gets it as a migration would.
    pub fn sign_genesis(&self) -> LinkRequest {
        self.sign_genesis_with(|base| base)
    }

    /// Like [`Self::sign_genesis`], with the base that `edit` returns.
    pub fn sign_genesis_with(
        &self,
        edit: impl FnOnce(RecoveryBase) -> RecoveryBase,
    ) -> LinkRequest {
        let trust = self.fixture.without_genesis().trust;
        let base = RecoveryBase::for_migration(&trust, None, trust.task.parameters().first_round);
        let base = base.expect("the fixture's trust file has a roster");
        LinkRequest::sign_recovery(edit(base), 0, self.list_owners())
    }

    /// Signs a recovery from `certified`, without the replicas `absent_indexes`.
    pub fn sign_recovery(
        &self,
        certified: &CertifiedState,
        recovery_count: u32,
        absent_indexes: &[u8],
    ) -> LinkRequest {
        let base = RecoveryBase::State {
            certified: Box::new(certified.clone()),
            extension: Default::default(),
            absent_indexes: absent_indexes.to_vec(),
            nonce: *generate_secret(),
        };
        LinkRequest::sign_recovery(base, recovery_count, self.list_owners())
    }

    /// Signs the change from the roster of `state` to `roster`.
    pub fn sign_roster_change(&self, state: &LogState, roster: Roster) -> LinkRequest {
        LinkRequest::sign_roster_change(state, roster, self.list_owners())
    }

    /// Permits `request` at each replica that it does not name as absent.
    pub fn permit_link(&self, request: &LinkRequest) {
        let proposal = request.to_proposal();
        for (index, replica) in (0..).zip(&self.replicas) {
            if !proposal.absent_indexes().contains(&index) {
                replica.permit_link(proposal.digest());
            }
        }
    }

    /// Permits and completes a genesis or recovery without a runtime, and advances the fixture's trust.
    ///
    /// # Panics
    /// If `request` is a roster change, or a replica refuses it.
    pub fn complete_link(&mut self, request: &LinkRequest) -> VerifiedState {
        self.permit_link(request);
        let proposal = request.to_proposal();
        let LinkRequest::Recovery {
            base,
            recovery_count,
            owner_votes,
        } = request.clone()
        else {
            panic!("a roster change needs Quorum::complete_link");
        };
        let ask_signers = |request: Request| {
            let signers = (0..).zip(&self.replicas);
            let signers = signers.filter(|(index, _)| !proposal.absent_indexes().contains(index));
            Vec::from_iter(
                signers.map(|(index, replica)| match replica.handle_request(&request) {
                    Reply::Log(log::Response(Ok(reply))) => reply,
                    reply => panic!("replica {index} refuses the link: {reply:?}"),
                }),
            )
        };
        let offers = ask_signers(Request::OfferForLink {
            base: Box::new(base.clone()),
            recovery_count,
        });
        let to_offer = |reply| match reply {
            log::Reply::Offer(offer) => *offer,
            reply => panic!("expected an offer, got {reply:?}"),
        };
        let request = RecoveryRequest {
            base,
            recovery_count,
            owner_votes,
            offers: offers.into_iter().map(to_offer).collect(),
        };
        let trust = &self.fixture.trust;
        let anchor = trust.to_anchor().expect("the trust file has an anchor");
        let successor = request
            .compute_successor(&anchor)
            .expect("the link is valid");
        let votes = ask_signers(Request::Log(log::Request::SignLink(Box::new(request))));
        let votes = Vec::from_iter(votes.into_iter().map(|reply| match reply {
            log::Reply::StateVote(vote) => vote,
            reply => panic!("expected a vote, got {reply:?}"),
        }));
        let certified = successor.assemble(&votes).expect("every signer voted");
        let state = VerifiedState::verify(&anchor, &certified).expect("the votes are valid");
        ask_signers(Request::Log(log::Request::AdoptState(Box::new(certified))));
        self.fixture.trust = state.to_trust(trust).expect("the chain is the task's");
        state
    }

    /// Returns a new client, as another aggregator would have.
    pub fn connect(&self) -> Quorum {
        Quorum::with_links(self.fixture.trust.clone(), self.to_links())
    }

    /// Returns the replicas as links, for a test to wrap or replace.
    pub fn to_links(&self) -> Vec<Arc<dyn ReplicaLink>> {
        (self.replicas.iter())
            .map(|replica| Arc::clone(replica) as _)
            .collect()
    }

    fn list_owners(&self) -> [(u8, &SigningKey); OWNER_THRESHOLD] {
        std::array::from_fn(|index| (index as u8, &self.fixture.owner_keys[index]))
    }
}
