//! The requests of [the generation](crate::generation). Each can be repeated by any aggregator.

use onesum_protocol::{
    Certificate, Digest, EnclaveIdentity, Outcome, REPLICA_COUNT, RoundNumber, Signed,
};

use super::Replica;
use crate::generation::{Generation, Stage, verify_participant_signature};
use crate::message::{Contribution, ContributionContent, Participant, Refusal, Reply};
use crate::ratchet::{Ratchet, derive_ratchet_id};
use crate::state::ActiveState;
use crate::transfer::{decrypt_parts, derive_public_key, encrypt_parts};
use crate::{DurableState, Secret};

const SHARE_CONTEXT: &str = "onesum v3 ratchet share";
const CANDIDATE_CONTEXT: &str = "onesum v3 ratchet candidate";
const SEED_STEP_CONTEXT: &str = "onesum v3 generation seed step";

impl Replica {
    /// Returns `None` unless the replica can take part in a generation.
    pub(super) fn describe_participant(&self) -> Option<Signed<Participant>> {
        let generation = self.require_generation().ok()?;
        let participant = Participant {
            task_digest: self.boot.task().digest(),
            replica_index: self.boot.replica_index(),
            generation_key: derive_public_key(&self.generation_seed),
            has_candidate: matches!(generation.stage, Stage::Candidate(_)),
            previous_outcome: generation.previous_outcome.clone(),
        };
        Some(Signed::sign(participant, &self.boot.voting_key))
    }

    pub(super) fn offer_contribution(
        &mut self,
        identity: &Signed<EnclaveIdentity>,
        recipient: &Signed<Participant>,
    ) -> Result<Reply, Refusal> {
        let (task, recipient_index) = (self.boot.task(), recipient.statement.replica_index);
        let task_digest = task.digest();
        let transfer_key = self.boot.verify_recipient(identity, recipient_index)?;
        let generation_key = verify_participant_signature(recipient, task, recipient_index)
            .filter(|recipient| recipient.task_digest == task_digest)
            .ok_or(Refusal::InvalidContribution)?
            .generation_key;
        let encrypt_secret = |secret: &Secret| {
            encrypt_parts(
                secret,
                [&transfer_key, &generation_key],
                &self.generation_seed,
            )
            .ok_or_else(Refusal::from_small_order_key)
        };
        let content = match self.state.as_active() {
            Some(state) => ContributionContent::Active(state.ratchet_id),
            None => {
                let mut generation = self.require_generation()?.clone();
                let content = match &generation.stage {
                    Stage::Candidate(link) => ContributionContent::Candidate(encrypt_secret(link)?),
                    Stage::Share(share) => ContributionContent::Share(encrypt_secret(share)?),
                    Stage::NotStarted => {
                        let share = self.generation_seed.derive_secret(SHARE_CONTEXT, &[]);
                        let parts = encrypt_secret(&share)?;
                        generation.stage = Stage::Share(share);
                        ContributionContent::Share(parts)
                    }
                };
                self.state = DurableState::Generating(generation.into());
                content
            }
        };
        let contribution = Contribution {
            task_digest,
            generation_key,
            content,
        };
        Ok(Reply::Contribution(Signed::sign(
            contribution,
            &self.boot.voting_key,
        )))
    }

    /// Takes the next step that `contributions` allow: to a candidate, or to an active ratchet.
    pub(super) fn accept_contributions(
        &mut self,
        contributions: &[(u8, Signed<Contribution>)],
        previous_outcome: Option<&Certificate<Outcome>>,
    ) -> Result<Reply, Refusal> {
        let mut generation = self.require_generation()?.clone();
        let peers = (self.open_contributions(contributions)).ok_or(Refusal::InvalidContribution)?;
        let is_complete = peers.len() + 1 == Participant::list_indexes(self.boot.task()).count();
        let has_active_peer = (peers.iter()).any(|(_, peer)| matches!(peer, PeerStage::Active(_)));
        let candidate = match &generation.stage {
            Stage::Candidate(candidate) => candidate.clone(),
            // It may have voted under that ratchet before it lost its disk, so it must catch up.
            _ if has_active_peer => return Err(Refusal::AlreadyGenerated),
            Stage::Share(share) if is_complete => self.derive_candidate(share, &peers),
            _ => return Err(Refusal::IncompleteGeneration),
        };
        let (ratchet_id, mut holder_count) = (derive_ratchet_id(&candidate), 0);
        for (_, peer) in &peers {
            let peer_id = match peer {
                PeerStage::Share(_) => continue,
                PeerStage::Candidate(link) => derive_ratchet_id(link),
                PeerStage::Active(peer_id) => *peer_id,
            };
            if peer_id != ratchet_id {
                return Err(Refusal::RatchetMismatch);
            }
            holder_count += 1;
        }
        if generation.previous_outcome.is_none() {
            generation.previous_outcome = self.require_previous_outcome(previous_outcome)?;
        }
        if has_active_peer || (is_complete && holder_count == peers.len()) {
            let ratchet = Ratchet {
                round: self.boot.task().parameters().first_round,
                secret: candidate,
            };
            let mut state = ActiveState::new(ratchet, ratchet_id, generation.previous_outcome);
            state.registry.is_admitted = true;
            state.ledger_mark = generation.ledger_mark;
            self.replace_state(state);
        } else {
            generation.stage = Stage::Candidate(candidate);
            self.state = DurableState::Generating(generation.into());
        }
        Ok(Reply::Done)
    }

    /// Whether the replica has stored the ratchet `ratchet_id` as its candidate.
    pub(super) fn has_candidate(&self, ratchet_id: Digest) -> bool {
        self.require_generation().is_ok_and(|generation| {
            matches!(&generation.stage, Stage::Candidate(link) if derive_ratchet_id(link) == ratchet_id)
        })
    }

    /// Erases what could derive a share again, or decrypt a recorded contribution.
    pub(super) fn step_generation_seed(&mut self) {
        self.generation_seed = self.generation_seed.derive_secret(SEED_STEP_CONTEXT, &[]);
    }

    fn require_generation(&self) -> Result<&Generation, Refusal> {
        let own_index = self.boot.replica_index();
        match &self.state {
            DurableState::Lost | DurableState::Active(_) => Err(Refusal::AlreadyGenerated),
            _ if Participant::list_indexes(self.task()).all(|index| index != own_index) => {
                Err(Refusal::AbsentFromGeneration)
            }
            _ if self.permitted_epoch != Some(self.task().digest()) => Err(Refusal::NotPermitted),
            DurableState::Generating(generation) => Ok(generation),
        }
    }

    /// Returns `None` unless peers, by ascending index, signed and encrypted them for this start.
    fn open_contributions(
        &self,
        contributions: &[(u8, Signed<Contribution>)],
    ) -> Option<Vec<(u8, PeerStage)>> {
        let (task, generation_key) = (self.boot.task(), derive_public_key(&self.generation_seed));
        let decrypt_secret =
            |parts| decrypt_parts(parts, [&self.boot.secret, &self.generation_seed]);
        if !contributions.is_sorted_by(|left, right| left.0 < right.0) {
            return None;
        }
        let mut peers = Vec::with_capacity(REPLICA_COUNT);
        for (peer_index, signed) in contributions {
            let contribution = verify_participant_signature(signed, task, *peer_index)?;
            if *peer_index == self.boot.replica_index()
                || contribution.task_digest != task.digest()
                || contribution.generation_key != generation_key
            {
                return None;
            }
            let stage = match &contribution.content {
                ContributionContent::Share(parts) => PeerStage::Share(decrypt_secret(parts)?),
                ContributionContent::Candidate(parts) => {
                    PeerStage::Candidate(decrypt_secret(parts)?)
                }
                ContributionContent::Active(ratchet_id) => PeerStage::Active(*ratchet_id),
            };
            peers.push((*peer_index, stage));
        }
        Some(peers)
    }

    /// Takes a peer's candidate if there is one, and otherwise hashes the shares in index order.
    fn derive_candidate(&self, own_share: &Secret, peers: &[(u8, PeerStage)]) -> Secret {
        let mut shares = vec![(self.boot.replica_index(), own_share)];
        for (peer_index, peer) in peers {
            match peer {
                PeerStage::Share(share) => shares.push((*peer_index, share)),
                PeerStage::Candidate(candidate) => return candidate.clone(),
                PeerStage::Active(_) => {}
            }
        }
        shares.sort_by_key(|(replica_index, _)| *replica_index);
        let initial = Secret::from_bytes(self.boot.task().digest().0);
        (shares.iter()).fold(initial, |digest, (_, share)| {
            digest.derive_secret(CANDIDATE_CONTEXT, share.as_bytes())
        })
    }

    /// Only a migrated task's epoch 0 continues a chain of outcomes, and needs the last of them.
    fn require_previous_outcome(
        &self,
        offered: Option<&Certificate<Outcome>>,
    ) -> Result<Option<Certificate<Outcome>>, Refusal> {
        let task = self.boot.task();
        let first_round = task.parameters().first_round;
        if task.epoch().is_some() || first_round == RoundNumber::FIRST {
            return Ok(None);
        }
        let previous = offered
            .filter(|offered| offered.statement.round().next() == first_round)
            .ok_or(Refusal::NeedPreviousOutcome { first_round })?;
        (previous.verify(task)).map_err(Refusal::from_invalid_certificate)?;
        Ok(Some(previous.clone()))
    }
}

/// A decrypted [`ContributionContent`].
enum PeerStage {
    Share(Secret),
    Candidate(Secret),
    Active(Digest),
}
