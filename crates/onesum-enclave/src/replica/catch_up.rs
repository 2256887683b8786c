//! Brings a replica up to date after a start, since its disk may be old or empty.
//!
//! Any two other replicas include a member of every quorum that this replica was part of, so it
//! does not matter which two the aggregator picks. Only certificates are adopted. Adopting single
//! votes could spread a stray vote to a second replica, and then no three could ever agree.

use onesum_protocol::{DESCRIPTOR_LOOKAHEAD, Digest, EnclaveIdentity, Signed};

use super::Replica;
use crate::DurableState;
use crate::message::{EncryptedRatchet, Refusal, Reply, Status, StatusReply};
use crate::transfer::{decrypt_ratchet, encrypt_ratchet};

const BOOT_NONCE_CONTEXT: &str = "onesum v1 boot nonce";

impl Replica {
    /// Served before catch-up, or four replicas that start together would wait for each other.
    pub(super) fn report_status(
        &self,
        challenge: Digest,
        recipient: Option<&Signed<EnclaveIdentity>>,
    ) -> Result<Reply, Refusal> {
        let sign_status = |state: &DurableState| {
            let export_ratchet = |recipient| self.export_ratchet(state, recipient);
            let status = Status {
                task_digest: self.boot.task().digest(),
                replica_index: self.boot.replica_index(),
                challenge,
                last_outcome: state.last_outcome.clone(),
                releases: state.releases.clone(),
                voted_outcome: state.voted_outcome,
                watermarks: state.watermarks.values().cloned().collect(),
                encrypted_ratchet: recipient.map(export_ratchet).transpose()?,
            };
            Ok(Signed::sign(status, &self.boot.voting_key))
        };
        Ok(Reply::Status(Box::new(StatusReply {
            identity: self.boot.identity.clone(),
            boot_nonce: self.derive_boot_nonce(),
            is_caught_up: self.is_caught_up,
            status: self.state.as_ref().map(sign_status).transpose()?,
        })))
    }

    pub(super) fn catch_up(&mut self, statuses: &[Signed<Status>; 2]) -> Result<Reply, Refusal> {
        let verify_status = |signed| {
            Status::verify(signed, self.boot.task(), self.derive_boot_nonce())
                .filter(|status| status.replica_index != self.boot.replica_index())
                .ok_or(Refusal::InvalidStatus)
        };
        let peers = [verify_status(&statuses[0])?, verify_status(&statuses[1])?];
        if peers[0].replica_index == peers[1].replica_index {
            return Err(Refusal::InvalidStatus);
        }
        let mut state = match &self.state {
            Some(state) => state.clone(),
            None => self.import_ratchet(peers).ok_or(Refusal::RatchetMismatch)?,
        };
        for outcome in peers.iter().flat_map(|peer| &peer.last_outcome) {
            state.record_outcome(outcome);
        }
        for release in peers.iter().flat_map(|peer| &peer.releases) {
            state.record_release(release);
        }
        adopt_watermarks(&mut state, peers);
        self.replace_state(state);
        self.is_caught_up = true;
        Ok(Reply::Done)
    }

    fn export_ratchet(
        &self,
        state: &DurableState,
        recipient: &Signed<EnclaveIdentity>,
    ) -> Result<EncryptedRatchet, Refusal> {
        let identity = recipient
            .verify_identity(&self.boot.trust, recipient.statement.replica_index)
            .map_err(|error| Refusal::UntrustedRecipient(error.to_string()))?;
        encrypt_ratchet(&state.ratchet, &identity.transfer_key, &self.boot.secret)
            .ok_or_else(|| Refusal::UntrustedRecipient("its transfer key has small order".into()))
    }

    /// Both peers must send links of the same chain, so one peer cannot plant a ratchet.
    fn import_ratchet(&self, mut peers: [&Status; 2]) -> Option<DurableState> {
        peers.sort_by_key(|peer| peer.next_round());
        let [older, newer] = peers.map(|peer| {
            let encrypted = peer.encrypted_ratchet.as_ref()?;
            decrypt_ratchet(encrypted, peer.next_round(), &self.boot.secret)
        });
        let (mut older, newer) = (older?, newer?);
        older.advance_to(newer.round);
        (older == newer).then(|| DurableState::begin_round(newer, peers[1].last_outcome.clone()))
    }

    fn derive_boot_nonce(&self) -> Digest {
        let nonce = self.boot.secret.derive_secret(BOOT_NONCE_CONTEXT, &[]);
        Digest(*nonce.as_bytes())
    }
}

/// Takes the peers' highest watermark of each round that has none. Only a swap replaces one.
fn adopt_watermarks(state: &mut DurableState, peers: [&Status; 2]) {
    let rounds = state.next_round()..state.next_round().advance_by(DESCRIPTOR_LOOKAHEAD);
    let mut watermarks: Vec<_> = (peers.iter().flat_map(|peer| &peer.watermarks))
        .filter(|watermark| rounds.contains(&watermark.statement.round))
        .collect();
    watermarks.sort_by_key(|signed| (signed.statement.members.count, signed.statement.is_final));
    for watermark in watermarks.into_iter().rev() {
        (state.watermarks.entry(watermark.statement.round)).or_insert_with(|| watermark.clone());
    }
}
