//! A replica's cache of checked uploads changes none of its replies.

use onesum_crypto::SeedChecker;
use onesum_protocol::testing::Fault;
use onesum_protocol::*;

use crate::scenario::*;

const REPLICA_INDEX: u8 = 1;

fn build_view(submission: &Submission) -> UploadView {
    (FIXTURE.parse_prefix(&ROUND, submission)).to_view(REPLICA_INDEX)
}

fn derive_round_key() -> RoundSecretKey {
    FIXTURE.derive_round_key(ROUND.number(), REPLICA_INDEX)
}

fn sign_batch(
    cache: &UploadCache,
    round_key: &RoundSecretKey,
    uploads: &[UploadView],
    verifies_proofs: bool,
) -> BatchReply {
    let signer = BatchSigner {
        round: &ROUND,
        link_digest: ROUND.task().link_digest().unwrap(),
        replica_index: REPLICA_INDEX,
        round_key,
        voting_key: &FIXTURE.voting_keys[usize::from(REPLICA_INDEX)],
        seed_checker: &SeedChecker::new(&ROUND.to_parameters()).unwrap(),
        cache,
    };
    (signer.sign_batch(uploads.to_vec(), verifies_proofs)).unwrap()
}

fn assert_same_reply(cache: &UploadCache, uploads: &[UploadView], verifies_proofs: bool) {
    assert_eq!(
        sign_batch(cache, &derive_round_key(), uploads, verifies_proofs),
        FIXTURE.sign_batch(&ROUND, REPLICA_INDEX, uploads, verifies_proofs)
    );
}

#[test]
fn a_faulty_upload_is_rejected_whichever_checks_preceded() {
    let indexes = Vec::from_iter(list_selected(&ROUND).take(3));
    let [first, last] = [0, 2].map(|position| build_view(&prepare(&ROUND, indexes[position])));
    for fault in Fault::ALL {
        let faulty = build_view(&FIXTURE.prepare_faulty(&ROUND, indexes[1], &[7; 7], fault));
        let (uploads, cache) = (
            [first.clone(), faulty, last.clone()],
            UploadCache::default(),
        );
        for (end, verifies_proofs) in [(2, false), (2, true), (3, true), (3, false), (3, true)] {
            assert_same_reply(&cache, &uploads[..end], verifies_proofs);
        }
    }
}

#[test]
fn a_cached_upload_needs_its_own_proof_envelope_and_round_key() {
    let submission = prepare(&ROUND, list_selected(&ROUND).next().unwrap());
    let (upload, cache) = ([build_view(&submission)], UploadCache::default());
    assert_same_reply(&cache, &upload, true);
    assert_eq!(cache.count_uploads(), 1);
    let [mut other_proof, mut other_envelope] = [upload.clone(), upload.clone()];
    *other_proof[0].proof.last_mut().unwrap() ^= 1;
    other_envelope[0].member.envelope = Envelope::Missing;
    assert_same_reply(&cache, &other_proof, true);
    assert_same_reply(&cache, &other_envelope, true);
    let reply = sign_batch(&cache, &RoundSecretKey::derive(&[7; 32]), &upload, true);
    assert_eq!(reply.rejections, [(0, UploadRejection::Envelope)]);
}

#[test]
fn a_check_keeps_the_cached_seeds_and_a_feed_takes_them() {
    let submission = prepare(&ROUND, list_selected(&ROUND).next().unwrap());
    let (round_key, cache) = (derive_round_key(), UploadCache::default());
    assert_same_reply(&cache, &[build_view(&submission)], false);
    let batch = (FIXTURE.certify_batch(&ROUND, &[submission])).to_view(REPLICA_INDEX);
    let opener = SeedOpener {
        cache: &cache,
        round: &ROUND,
        replica_index: REPLICA_INDEX,
        round_key: &round_key,
    };
    opener.check_seeds(&batch.members[0]).unwrap();
    assert_eq!(cache.count_uploads(), 1);
    let mut sums = BatchSums::new(&ROUND, REPLICA_INDEX).unwrap();
    sums.add_batch(&batch, &round_key, &cache).unwrap();
    assert_eq!((sums.member_count(), cache.count_uploads()), (1, 0));
}
