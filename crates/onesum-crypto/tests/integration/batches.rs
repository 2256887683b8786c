//! Batch checks, running sums and checkpoints.

use onesum_crypto::*;
use rand::prelude::*;

use crate::harness::{Staged, TestRound};

fn list_refusals(round: &TestRound, batch: Vec<&Staged>) -> Vec<([u8; 4], UploadError)> {
    let refused = check_batch(&round.parameters, batch).unwrap().refused;
    refused
        .into_iter()
        .map(|(staged, error)| (staged.upload.id, error))
        .collect()
}

#[test]
fn swapped_commitments_pass_together_and_removing_one_forces_a_recheck() {
    let round = TestRound::new(2, 32, 1000, None);
    let [mut first, mut second] = [[1, 2], [30, 40]].map(|values| round.prepare_honest(&values));
    std::mem::swap(&mut first.claim.commitment, &mut second.claim.commitment);
    let [first, second] = [first, second].map(|upload| round.stage_upload(upload).unwrap());
    assert_eq!(
        round
            .publish_sum([vec![&first, &second]])
            .verify_result()
            .unwrap(),
        [31, 42]
    );
    for removed_index in 0..2 {
        let mut uploads = check_batch(&round.parameters, vec![&first, &second])
            .unwrap()
            .accepted
            .into_uploads();
        uploads.remove(removed_index);
        assert_eq!(list_refusals(&round, uploads).len(), 1);
    }
}

#[test]
fn halves_of_a_failing_batch_are_accepted_and_verify_with_errors_above_member_count() {
    let round = TestRound::new(2, 32, 1000, None);
    let staged: Vec<_> = (0..8)
        .map(|_| round.stage_with_hash_error(&[1, -2], 1))
        .collect();
    for count in [2, 8] {
        let published = round.publish_sum([staged[..count].iter().collect()]);
        assert_eq!(
            published.verify_result().unwrap(),
            [count as i64, -2 * count as i64]
        );
        let mut result = published.parse_result();
        let (hash, _) = testing::hash_masked_sum(&result);
        let mut pairs = hash
            .iter()
            .zip(testing::get_result_parts(&mut result).hash_sum);
        assert!(pairs.any(|(value, sum)| value.wrapping_sub(*sum as u32) > count as u32));
    }
}

#[test]
fn low_hash_fails_alone_and_passes_among_honest_uploads() {
    let round = TestRound::new(2, 32, 1000, None);
    for error in [-1, 2, 3] {
        assert_eq!(
            list_refusals(&round, vec![&round.stage_with_hash_error(&[1, 1], error)]).len(),
            1
        );
    }
    let mut staged = vec![round.stage_with_hash_error(&[1, 1], 3)];
    staged.extend((0..23).map(|_| round.stage_honest(&[1, 0])));
    assert_eq!(
        round
            .publish_sum([staged.iter().collect()])
            .verify_result()
            .unwrap(),
        [24, 1]
    );
}

#[test]
fn bisection_refuses_exactly_the_faulty_uploads_and_reports_damage_in_storage() {
    let round = TestRound::new(2, 32, 1000, None);
    let mut staged: Vec<_> = (0..13).map(|_| round.stage_honest(&[1, 2])).collect();
    for index in [0, 12] {
        let mut upload = staged[index].upload.clone();
        upload.claim.commitment = Commitment::default();
        staged[index] = round.stage_upload(upload).unwrap();
    }
    staged[5] = round.stage_with_hash_error(&[1, 2], 1000);
    staged[6].upload.body[200] ^= 1;
    let invalid = InvalidUpload::Commitment.into();
    let expected = [
        (0, invalid),
        (5, invalid),
        (6, UploadError::Damaged),
        (12, invalid),
    ];
    assert_eq!(
        list_refusals(&round, staged.iter().collect()),
        expected.map(|(index, error)| (staged[index].upload.id, error))
    );
    assert_eq!(
        round
            .publish_sum([staged.iter().collect()])
            .verify_result()
            .unwrap(),
        [9, 18]
    );

    staged[1].upload.body.clear();
    assert!(matches!(
        check_batch(&round.parameters, staged.iter().collect()),
        Err(BatchError::Read(_))
    ));
}

#[test]
fn sum_refuses_other_rounds_excess_members_and_a_wrong_member_list() {
    let (round, other) = (
        TestRound::new(2, 32, 1000, None),
        TestRound::new(2, 31, 1000, None),
    );
    let [first, second] = [[1, 2], [3, 4]].map(|values| round.stage_honest(&values));
    assert!(matches!(
        check_batch(&other.parameters, vec![&first]),
        Err(BatchError::Sum(SumError::Round))
    ));
    assert!(matches!(
        check_batch(&round.parameters, vec![&first; 1001]),
        Err(BatchError::Sum(SumError::MemberCount(_)))
    ));
    assert_eq!(round.sum_batch(Vec::new()).member_count(), 0);

    let mut sum = round.sum_batch(vec![&first]);
    assert_eq!(
        sum.merge(RunningSum::new(&other.parameters)),
        Err(SumError::Round)
    );
    sum.merge(sum.clone()).unwrap();
    let commitment_sum = first.upload.claim.commitment + second.upload.claim.commitment;
    assert_eq!(
        sum.clone().close(2, &commitment_sum).err(),
        Some(SumError::Members)
    );
    while sum.merge(sum.clone()).is_ok() {}
    assert_eq!(sum.member_count(), 512);
}

#[test]
fn checkpoint_round_trips_and_each_invalid_field_is_refused() {
    let round = TestRound::new(2, 32, 1000, None);
    let checkpoint = round.encode_checkpoint(&round.sum_batch(vec![&round.stage_honest(&[1, 2])]));
    let parse_checkpoint = |bytes: &[u8]| RunningSum::from_checkpoint(&round.parameters, bytes);
    assert_eq!(
        round.encode_checkpoint(&parse_checkpoint(&checkpoint).unwrap()),
        checkpoint
    );
    assert!((0..checkpoint.len()).all(|length| parse_checkpoint(&checkpoint[..length]).is_err()));
    for (offset, expected) in [
        (0, SumError::Round),
        (63, SumError::Encoding("commitment_sum")),
        (
            67,
            MemberCountError {
                member_count: (1 << 31) + 1,
                max_clients: 1000,
            }
            .into(),
        ),
        (72, SumError::Encoding("hash_sum")),
    ] {
        let mut bytes = checkpoint.clone();
        bytes[offset] ^= 0x80;
        assert_eq!(parse_checkpoint(&bytes).err(), Some(expected));
    }
    let bytes = [&checkpoint[..checkpoint.len() - 4], &[0xff; 4]].concat();
    assert_eq!(
        parse_checkpoint(&bytes).err(),
        Some(SumError::Encoding("residue"))
    );
}

#[test]
fn parallel_operations_match_at_full_size() {
    let round = TestRound::new(2_000_000, 32, 65_535, None);
    let values = round.sample_update(&mut StdRng::seed_from_u64(1));
    let staged = [(); 3].map(|()| round.stage_honest(&values));
    let expected = round.publish_sum([staged.iter().collect()]);

    let (mut sum, mut key_sum) = (RunningSum::new(&round.parameters), KeySum::default());
    let outcome = parallel::check_batch(&round.parameters, staged.iter().collect()).unwrap();
    for member in sum.add_batch(outcome.accepted).unwrap() {
        key_sum.add_seed(&Seed::from_bytes(member.upload.seed));
    }
    let sum = sum.close(3, &expected.certified.commitment_sum).unwrap();
    assert_eq!(
        parallel::compute_digest(&sum),
        expected.certified.masked_sum_digest
    );
    let result = parallel::decode_result(&sum, &key_sum);
    assert!(result.to_bytes() == expected.bytes);
    let verified = parallel::verify_result(result, &expected.certified).unwrap();
    assert!(
        verified
            .into_iter()
            .eq(values.into_iter().map(|value| 3 * i64::from(value)))
    );
}

#[test]
fn damaged_sum_is_detected_without_its_key() {
    let round = TestRound::new(2, 32, 1000, None);
    let (mut sum, mut commitment_sum) = (RunningSum::new(&round.parameters), Commitment::default());
    // These pass only alone, and their sum needs the whole tolerance of a result.
    for _ in 0..3 {
        let staged = round.stage_with_hash_error(&[1, 2], 1);
        sum.merge(round.sum_batch(vec![&staged])).unwrap();
        commitment_sum += staged.upload.claim.commitment;
    }
    let matches_commitments = |checkpoint: &[u8]| {
        let sum = RunningSum::from_checkpoint(&round.parameters, checkpoint).unwrap();
        sum.close(3, &commitment_sum).unwrap().matches_commitments()
    };
    let checkpoint = round.encode_checkpoint(&sum);
    assert!(matches_commitments(&checkpoint));
    let (hash_sum_offset, residue_offset) = (68, checkpoint.len() - 4);
    for offset in [hash_sum_offset, residue_offset] {
        let mut damaged = checkpoint.clone();
        damaged[offset] ^= 1;
        assert!(!matches_commitments(&damaged), "offset {offset}");
    }
}
