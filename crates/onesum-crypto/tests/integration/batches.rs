//! Batch checks, running sums and checkpoints.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};

use onesum_crypto::testing::Part;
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
fn uploads_of_a_failing_batch_are_accepted_and_verify_with_errors_above_member_count() {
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
fn check_refuses_exactly_the_faulty_uploads_and_reports_damage_in_storage() {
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

/// Counts the bytes that a check reads.
struct MeteredUpload<'a>(&'a Staged, &'a AtomicUsize);

impl StagedUpload for MeteredUpload<'_> {
    fn proven_upload(&self) -> &ProvenUpload {
        self.0.proven_upload()
    }

    fn read_range<'a>(
        &'a self,
        range: Range<usize>,
        scratch: &'a mut Vec<u8>,
    ) -> std::io::Result<&'a [u8]> {
        self.1.fetch_add(range.len(), Ordering::Relaxed);
        self.0.read_range(range, scratch)
    }
}

fn stage_with_hash_errors(round: &TestRound, values: &[i32], errors: &[(usize, i32)]) -> Staged {
    let upload = round.prepare_altered(values, |part| {
        if let Part::Hash(hash) = part {
            for &(index, error) in errors {
                let coefficient = &mut hash[index % hash.len()];
                *coefficient = coefficient.wrapping_add_signed(error);
            }
        }
    });
    round.stage_upload(upload).unwrap()
}

/// Every second upload of 32 has the errors that `list_errors` gives for its index.
fn assert_read_count(
    dimension: usize,
    list_errors: impl Fn(usize) -> Vec<(usize, i32)>,
    max_reads_per_body: usize,
) {
    let (round, values) = (
        TestRound::new(dimension, 32, 1000, None),
        vec![1; dimension],
    );
    let staged = Vec::from_iter((0..16).flat_map(|index| {
        let faulty = stage_with_hash_errors(&round, &values, &list_errors(index));
        [round.stage_honest(&values), faulty]
    }));
    let honest = Vec::from_iter(staged.iter().step_by(2));
    let run_check = |batch: &[&Staged]| {
        let byte_count = AtomicUsize::new(0);
        let uploads = batch
            .iter()
            .map(|staged| MeteredUpload(staged, &byte_count));
        let outcome = check_batch(&round.parameters, uploads.collect()).unwrap();
        let mut sum = RunningSum::new(&round.parameters);
        sum.add_batch(outcome.accepted).unwrap();
        (
            round.encode_checkpoint(&sum),
            byte_count.load(Ordering::Relaxed) / batch.len(),
        )
    };
    let (expected, body_size) = run_check(&honest);
    let (checkpoint, bytes_per_body) = run_check(&Vec::from_iter(&staged));
    assert!(checkpoint == expected);
    assert!(
        bytes_per_body <= max_reads_per_body * body_size,
        "{bytes_per_body} bytes were read for each body of {body_size}"
    );
}

#[test]
fn wrong_hashes_in_half_of_a_batch_cost_three_reads_of_each_body() {
    // The larger layout has several blocks, and a hash of every coefficient.
    for dimension in [2, 100_000] {
        assert_read_count(dimension, |index| vec![(index * 1092, i32::MIN)], 3);
        assert_read_count(dimension, |index| vec![(index, -100)], 3);
    }
}

#[test]
fn wrong_hashes_that_evade_the_screen_cost_at_most_six_reads_of_each_body() {
    let list_errors = |index| match index {
        0 => vec![(0, 1000)],
        _ => vec![(2 * index, 1000), (2 * index + 1, -1000)],
    };
    assert_read_count(2, list_errors, 6);
}

#[test]
fn commitment_that_matched_only_with_a_wrong_hash_is_refused_with_it() {
    let round = TestRound::new(2, 32, 1000, None);
    let mut first = round.stage_with_hash_error(&[1, 2], 1000).upload;
    let mut second = round.prepare_honest(&[3, 4]);
    std::mem::swap(&mut first.claim.commitment, &mut second.claim.commitment);
    let uploads = [first, second, round.prepare_honest(&[5, 6])];
    let staged = uploads.map(|upload| round.stage_upload(upload).unwrap());
    let published = round.publish_sum([staged.iter().collect()]);
    assert_eq!(published.verify_result().unwrap(), [5, 6]);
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
    let faulty = round.stage_with_hash_error(&values, 1000);
    let mut adder = parallel::BatchAdder::default();
    for batch in [
        vec![&staged[0], &faulty, &staged[1]],
        vec![&faulty],
        vec![&staged[2]],
    ] {
        let verdicts = adder.check_uploads(&round.parameters, batch).unwrap();
        adder.add_accepted(&mut sum).unwrap();
        for member in verdicts.accepted {
            key_sum.add_seed(&Seed::from_bytes(member.upload.seed));
        }
    }
    let empty_sum = RunningSum::new(&round.parameters);
    let sum = parallel::add_checkpoint(empty_sum, &round.encode_checkpoint(&sum)).unwrap();
    let sum = sum.close(3, &expected.certified.commitment_sum).unwrap();
    assert_eq!(
        parallel::compute_digest(&sum),
        expected.certified.masked_sum_digest
    );
    let result = parallel::decode_result(&sum, &key_sum);
    assert!(result.to_bytes() == expected.bytes);
    parallel::verify_result(&result, &expected.certified).unwrap();
    let verified = result.verify(&expected.certified).unwrap();
    assert!(
        verified
            .into_iter()
            .eq(values.into_iter().map(|value| 3 * i64::from(value)))
    );
}

#[test]
fn the_sums_of_all_ranges_add_up_to_the_sum_of_the_checkpoints() {
    let round = TestRound::new(50_000, 32, 1000, None);
    let (parameters, layout) = (&round.parameters, round.parameters.layout());
    let values = round.sample_update(&mut StdRng::seed_from_u64(1));
    let checkpoints = [(); 3]
        .map(|()| round.encode_checkpoint(&round.sum_batch(vec![&round.stage_honest(&values)])));
    let add_whole = |sum, checkpoint: &Vec<u8>| parallel::add_checkpoint(sum, checkpoint).unwrap();
    let expected = checkpoints
        .iter()
        .fold(RunningSum::new(parameters), add_whole);
    for range_count in [0, 1, 2, 7, usize::MAX] {
        let mut sum = RunningSum::new(parameters);
        for range in CheckpointRange::split(layout, range_count)
            .into_iter()
            .rev()
        {
            let mut range_sum = RangeSum::new(parameters, range.clone());
            for checkpoint in &checkpoints {
                let bytes = &checkpoint[range.to_offsets()];
                range_sum = parallel::add_to_range_sum(range_sum, bytes).unwrap();
            }
            let bytes = range_sum.to_bytes();
            assert!(parallel::add_to_range_sum(range_sum, &bytes[..bytes.len() - 1]).is_err());
            sum = parallel::add_checkpoint_range(sum, &range, &bytes).unwrap();
        }
        assert!(round.encode_checkpoint(&sum) == round.encode_checkpoint(&expected));
    }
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
