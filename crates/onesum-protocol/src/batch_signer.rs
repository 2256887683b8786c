//! One replica's check of a batch of uploads. It needs no state but its keys.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_crypto::{
    BatchVerifier, ExpandedProof, RoundParameters, RowSums, SeedBatch, SeedChecker,
};

use crate::batch::{check_batch_size, hash_row_sums};
use crate::upload::decode_proof;
use crate::upload_cache::{CheckStage, SeedOpener, UploadKey};
use crate::{
    BatchError, BatchStatement, CertificateError, Digest, Hashable, Round, RoundSecretKey,
    SigningKey, Task, UploadCache, UploadError, UploadView, ViewError, Vote,
};

/// What a replica needs to vote on the uploads of one round and model.
#[derive(Clone, Copy)]
pub struct BatchSigner<'a> {
    /// The round, with its model.
    pub round: &'a Round,
    /// The replica's latest link.
    pub link_digest: Digest,
    /// The replica's index.
    pub replica_index: u8,
    /// Its private key for the round.
    pub round_key: &'a RoundSecretKey,
    /// Its voting key.
    pub voting_key: &'a SigningKey,
    /// Its private weights for [`Round::to_parameters`].
    pub seed_checker: &'a SeedChecker,
    /// The uploads that it has checked recently.
    pub cache: &'a UploadCache,
}

impl BatchSigner<'_> {
    /// Rejects single `uploads`, and votes on the rest. With `verifies_proofs` it votes as a verifier.
    /// Each upload is freed once it is checked, which bounds a replica's memory.
    pub fn sign_batch(
        &self,
        uploads: Vec<UploadView>,
        verifies_proofs: bool,
    ) -> Result<BatchReply, BatchError> {
        check_batch_size(uploads.len())?;
        let (round, parameters) = (self.round, self.round.to_parameters());
        if self.replica_index >= round.seed_count() {
            let seed_count = round.seed_count();
            return Err(BatchError::IndexWithoutSeeds { seed_count });
        }
        let entries = Vec::from_iter(uploads.iter().map(|upload| upload.member.entry));
        let are_entries_valid = round.validate_entries(&entries).is_ok();
        let mut verifier = verifies_proofs
            .then(|| BatchVerifier::new(&parameters))
            .transpose()?;
        let mut seed_batch = self.seed_checker.start_batch();
        let (stage, mut cached_rows) = match verifies_proofs {
            true => (CheckStage::Proof, Some(RowSums::new(parameters.layout()))),
            false => (CheckStage::Seeds, None),
        };
        let opener = self.build_opener();
        let keys = Vec::from_iter(
            uploads
                .iter()
                .map(|upload| opener.compute_key(&upload.member)),
        );
        let mut cached_indexes = Vec::new();
        let (mut device_ids, mut accepted_indexes, mut rejections) =
            (BTreeSet::new(), Vec::new(), Vec::new());
        for (upload, index) in uploads.into_iter().zip(0_u8..) {
            let entry = &upload.member.entry;
            let is_entry_valid = (are_entries_valid || round.validate_entry(entry).is_ok())
                && device_ids.insert(entry.device_id());
            let verdict = match is_entry_valid {
                true => self.check_seeds(
                    &parameters,
                    (keys[usize::from(index)], &upload),
                    &mut seed_batch,
                    (stage, cached_rows.as_mut()),
                ),
                false => Err(UploadRejection::Entry),
            };
            match verdict {
                Ok(None) => cached_indexes.push(index),
                Ok(Some(proof)) => {
                    verifier
                        .iter_mut()
                        .for_each(|verifier| verifier.add_proof(&proof));
                    accepted_indexes.push(index);
                }
                Err(rejection) => rejections.push((index, rejection)),
            }
        }
        let unlinked_positions = seed_batch.finalize();
        let verdict = verifier.map(|mut verifier| {
            (unlinked_positions.iter()).for_each(|&position| verifier.exclude_proof(position));
            verifier.finalize()
        });
        let invalid_positions =
            (verdict.as_ref()).map_or(&unlinked_positions, |verdict| &verdict.invalid_indexes);
        for position in invalid_positions.iter().rev() {
            let rejection = match unlinked_positions.contains(position) {
                true => UploadRejection::Seeds,
                false => UploadRejection::Proof,
            };
            rejections.push((accepted_indexes.remove(*position), rejection));
        }
        rejections.sort_unstable_by_key(|&(index, _)| index);
        for &index in &accepted_indexes {
            self.cache.record_stage(keys[usize::from(index)], stage);
        }
        accepted_indexes.extend(cached_indexes);
        accepted_indexes.sort_unstable();

        let has_members = !accepted_indexes.is_empty();
        let row_sums =
            (verdict.zip(cached_rows).filter(|_| has_members)).map(|(verdict, mut row_sums)| {
                row_sums.add_sums(&verdict.row_sums);
                row_sums.to_bytes()
            });
        let accepted_entries = accepted_indexes
            .iter()
            .map(|&index| &entries[usize::from(index)]);
        let linked = BatchStatement::new(round, accepted_entries)
            .to_linked(self.link_digest, row_sums.as_deref().map(hash_row_sums));
        Ok(BatchReply {
            link_digest: self.link_digest,
            rejections,
            vote: has_members.then(|| Vote::sign(&linked, self.replica_index, self.voting_key)),
            row_sums,
        })
    }

    fn build_opener(&self) -> SeedOpener<'_> {
        SeedOpener {
            cache: self.cache,
            round: self.round,
            replica_index: self.replica_index,
            round_key: self.round_key,
        }
    }

    /// Adds `upload` to `seed_batch`. If it has already passed `stage`, this only adds its rows to
    /// `cached_rows`, and returns `None`.
    fn check_seeds(
        &self,
        parameters: &RoundParameters,
        (key, upload): (UploadKey, &UploadView),
        seed_batch: &mut SeedBatch,
        (stage, cached_rows): (CheckStage, Option<&mut RowSums>),
    ) -> Result<Option<ExpandedProof>, UploadRejection> {
        let member = &upload.member;
        let (proof, header) = decode_proof(
            parameters,
            &member.entry,
            member.envelopes_digest,
            &upload.proof,
        )
        .map_err(|error| match error {
            UploadError::Damaged => UploadRejection::Damaged,
            UploadError::Invalid(_) => UploadRejection::Proof,
        })?;
        let (seeds, passed_stage) =
            (self.build_opener().open_seeds(key, member)).map_err(|error| match error {
                ViewError::Damaged => UploadRejection::Damaged,
                ViewError::Envelope => UploadRejection::Envelope,
            })?;
        if passed_stage >= stage {
            let result = cached_rows.map(|rows| rows.add_member(&header, proof.row_commitments()));
            return (result.transpose().map(|_| None)).map_err(|_| UploadRejection::Proof);
        }
        let proof = ExpandedProof::new(proof);
        match (seed_batch.add_upload(&proof, &seeds)).map_err(UploadError::from) {
            Ok(()) => Ok(Some(proof)),
            Err(UploadError::Damaged) => Err(UploadRejection::Damaged),
            Err(UploadError::Invalid(_)) => Err(UploadRejection::Seeds),
        }
    }
}

/// One replica's verdict on a batch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchReply {
    /// The link that the vote names.
    pub link_digest: Digest,
    /// The rejected uploads, by ascending index in the request.
    pub rejections: Vec<(u8, UploadRejection)>,
    /// The vote on the other uploads, if there are any.
    pub vote: Option<Vote>,
    /// The encoded sums of their row commitments, from a verifier that votes.
    pub row_sums: Option<Vec<u8>>,
}

impl BatchReply {
    /// Checks that the reply has a vote on `statement` by a replica of its link, which `task` must have.
    pub fn verify(&self, task: &Task, statement: &BatchStatement) -> Result<(), BatchError> {
        let signed = (task.links().iter())
            .rfind(|signed| signed.link.digest() == self.link_digest)
            .ok_or(CertificateError::UnknownLink)?;
        let linked = statement.to_linked(
            self.link_digest,
            self.row_sums.as_deref().map(hash_row_sums),
        );
        let vote = self.vote.ok_or(BatchError::Size(0))?;
        Ok(vote.verify(
            &linked,
            &signed.link.proposal.roster.authorities.voting_keys,
        )?)
    }
}

/// Why one replica does not vote for an upload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum UploadRejection {
    /// The entry is invalid, or an earlier upload of the batch has its device.
    Entry,
    /// The header or the proof is not what the entry signed. That is the sender's fault.
    Damaged,
    /// The proof is malformed or false.
    Proof,
    /// The seeds are the header's, but contradict the proof.
    Seeds,
    /// The envelope is missing, does not open, or has other seeds. Two other replicas can repair it.
    Envelope,
}
