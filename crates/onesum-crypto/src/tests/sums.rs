//! Staged bodies, checkpoints and their ranges all add up to the same sum.

use std::io;
use std::ops::Range;

use super::harness::*;
use crate::*;

/// A body that is read through the scratch buffer, and only up to `readable_size`.
struct CopiedBody<'a> {
    bytes: &'a [u8],
    readable_size: usize,
}

impl StagedBody for CopiedBody<'_> {
    fn read_range<'a>(
        &'a self,
        range: Range<usize>,
        scratch: &'a mut Vec<u8>,
    ) -> io::Result<&'a [u8]> {
        assert!(range.len() <= 64 << 10);
        self.bytes[range.start.min(self.readable_size)..range.end.min(self.readable_size)]
            .clone_into(scratch);
        Ok(scratch)
    }
}

fn sum_bodies(round: &RoundParameters, uploads: &[Upload]) -> MaskedSum {
    let mut sum = MaskedSum::new(round);
    for upload in uploads {
        sum.add_bodies(&[&upload.body]).unwrap();
    }
    sum
}

#[test]
fn a_batch_is_added_whole_or_not_at_all() {
    let fixture = Fixture::new();
    let uploads = [0, 1, 2, 3, 4].map(|index| fixture.build_valid_upload(index));
    let size = fixture.layout.body_size();
    let stage_bodies = |last_size| {
        let sizes = [size, size, size, size, last_size];
        Vec::from_iter(
            (uploads.iter().zip(sizes)).map(|(upload, readable_size)| CopiedBody {
                bytes: &upload.body,
                readable_size,
            }),
        )
    };
    let mut sum = MaskedSum::new(&fixture.round);
    sum.add_bodies(&stage_bodies(size)).unwrap();
    let expected = encode_checkpoint(&sum_bodies(&fixture.round, &uploads));
    assert!(encode_checkpoint(&sum) == expected);
    let mut checkpoint = vec![0xff; expected.len()];
    let mut write_checkpoint = |previous, last_size| {
        let bodies = stage_bodies(last_size);
        parallel::write_next_checkpoint(&fixture.round, previous, &bodies, &mut checkpoint)
            .map(|()| checkpoint.clone())
    };
    assert!(write_checkpoint(None, size).unwrap() == expected);
    for last_size in [0, fixture.layout.tiles_size() - 1, size - 1] {
        for result in [
            sum.add_bodies(&stage_bodies(last_size)),
            write_checkpoint(Some(&expected), last_size).map(drop),
        ] {
            assert!(
                matches!(result, Err(SumError::Read { body_index: 4, .. })),
                "{result:?}"
            );
        }
        assert!(encode_checkpoint(&sum) == expected);
    }
    sum.add_bodies(&stage_bodies(size)).unwrap();
    let twice = sum_bodies(&fixture.round, &[uploads.clone(), uploads.clone()].concat());
    assert!(encode_checkpoint(&sum) == encode_checkpoint(&twice));
    assert!(write_checkpoint(Some(&expected), size).unwrap() == encode_checkpoint(&twice));
}

#[test]
fn a_body_that_changed_in_storage_does_not_match_its_header() {
    let upload = Fixture::new().build_valid_upload(0);
    let header = upload.parse_proof().to_header();
    assert!(header.matches_body(&upload.body).unwrap());
    for index in [0, upload.body.len() - 1] {
        let mut body = upload.body.clone();
        body[index] ^= 1;
        assert!(!header.matches_body(&body).unwrap());
    }
    assert_eq!(
        header.matches_body(&upload.body[1..]).unwrap_err().kind(),
        io::ErrorKind::UnexpectedEof
    );
}

/// Returns a checkpoint of three bodies, which must have the sum of their checksums.
fn build_checked_checkpoint(fixture: &Fixture) -> (Vec<u8>, BodyChecksum) {
    let uploads = Vec::from_iter((0..3).map(|index| fixture.build_valid_upload(index)));
    let mut expected = BodyChecksum::default();
    for upload in &uploads {
        let mut validator = BodyValidator::new(&upload.parse_proof()).unwrap();
        (upload.body.chunks(1_000)).for_each(|chunk| validator.update(chunk));
        expected.add_checksum(&fixture.layout, &validator.get_checksum());
    }
    let checkpoint = encode_checkpoint(&sum_bodies(&fixture.round, &uploads));
    for backend in Backend::list_supported() {
        let actual =
            backend.run_scoped(|| BodyChecksum::from_checkpoint(&fixture.round, &checkpoint));
        assert_eq!(actual, Some(expected), "{:?}", fixture.layout);
    }
    (checkpoint, expected)
}

#[test]
fn the_checksums_of_bodies_add_up_at_every_degree() {
    for (degree, value_bits) in Degree::ALL.into_iter().zip([8, 32, 32, 32]) {
        let task = create_integer_task(30_001, value_bits, 40_000);
        let layout = create_layout(&task, degree, true, None);
        build_checked_checkpoint(&Fixture::with_layout(&layout, 4, value_bits));
    }
}

#[test]
fn any_flipped_bit_changes_the_checksum_of_a_checkpoint() {
    let fixture = Fixture::new();
    let (mut checkpoint, expected) = build_checked_checkpoint(&fixture);
    let compute_checksum = |bytes: &[u8]| BodyChecksum::from_checkpoint(&fixture.round, bytes);
    // The header and the first words, samples of the rest, and the end of the last syndrome.
    let bit_count = 8 * checkpoint.len();
    let samples = (0..1_000)
        .chain((0..bit_count).step_by(9_973))
        .chain(bit_count - 200..bit_count);
    for bit_index in samples {
        checkpoint[bit_index / 8] ^= 1 << (bit_index % 8);
        assert_ne!(
            compute_checksum(&checkpoint),
            Some(expected),
            "bit {bit_index}"
        );
        checkpoint[bit_index / 8] ^= 1 << (bit_index % 8);
    }
}

#[test]
fn a_sum_refuses_other_rounds_and_excess_members() {
    let fixture = Fixture::with_layout(
        &create_default_layout(&create_integer_task(2, 32, 1000)),
        4,
        32,
    );
    let body = fixture.build_valid_upload(0).body;
    let mut sum = MaskedSum::new(&fixture.round);
    sum.add_bodies(&[&body; 1000]).unwrap();
    let expected = encode_checkpoint(&sum);
    let other_round = RoundParameters::new(&fixture.layout, 4, &[0; 32], &[0; 32]).unwrap();
    assert!(matches!(
        sum.add_sum(&MaskedSum::new(&other_round)),
        Err(SumError::Round)
    ));
    assert!(matches!(
        sum.add_bodies(&[&body]),
        Err(SumError::MemberCount(_))
    ));
    let extend_checkpoint = |round, previous| {
        parallel::write_next_checkpoint(round, Some(previous), &[&body], &mut expected.clone())
    };
    assert!(matches!(
        extend_checkpoint(&other_round, &expected),
        Err(SumError::Round)
    ));
    assert!(matches!(
        extend_checkpoint(&fixture.round, &expected),
        Err(SumError::MemberCount(_))
    ));
    assert!(matches!(
        extend_checkpoint(&fixture.round, &expected[1..]),
        Err(SumError::Encoding("size"))
    ));
    assert!(matches!(
        sum.add_sum(&sum.clone()),
        Err(SumError::MemberCount(_))
    ));
    assert_eq!(encode_checkpoint(&sum), expected);
}

#[test]
fn a_checkpoint_round_trips_and_each_invalid_field_is_refused() {
    let fixture = Fixture::with_short_rows();
    let checkpoint = encode_checkpoint(&sum_bodies(
        &fixture.round,
        &[fixture.build_valid_upload(0)],
    ));
    let parse_checkpoint = |bytes: &[u8]| MaskedSum::from_checkpoint(&fixture.round, bytes);
    let get_message = |bytes: &[u8]| parse_checkpoint(bytes).err().unwrap().to_string();
    assert!(encode_checkpoint(&parse_checkpoint(&checkpoint).unwrap()) == checkpoint);
    for length in (0..40).chain([36 + fixture.layout.tiles_size(), checkpoint.len() - 1]) {
        assert_eq!(
            get_message(&checkpoint[..length]),
            "the checkpoint has an invalid size"
        );
    }
    for (range, expected) in [
        (0..4, "another round"),
        (32..36, "member_count is 4294967295"),
        (36..40, "invalid residue"),
        (checkpoint.len() - 1..checkpoint.len(), "invalid symbol"),
    ] {
        let mut bytes = checkpoint.clone();
        bytes[range].fill(0xff);
        assert!(get_message(&bytes).contains(expected), "{expected}");
    }
}

#[test]
fn the_sums_of_all_ranges_add_up_to_the_sum_of_the_checkpoints() {
    let fixture = Fixture::with_short_rows();
    let (round, uploads) = (
        &fixture.round,
        [0, 1, 2].map(|index| fixture.build_valid_upload(index)),
    );
    let checkpoints = Vec::from_iter(
        uploads
            .chunks(1)
            .map(|upload| encode_checkpoint(&sum_bodies(round, upload))),
    );
    let expected = encode_checkpoint(&sum_bodies(round, &uploads));
    let add_whole = |sum, checkpoint: &Vec<u8>| parallel::add_checkpoint(sum, checkpoint).unwrap();
    assert!(
        encode_checkpoint(&checkpoints.iter().fold(MaskedSum::new(round), add_whole)) == expected
    );
    for range_count in [0, 1, 2, 7, usize::MAX] {
        let mut sum = MaskedSum::new(round);
        for range in CheckpointRange::split(&fixture.layout, range_count)
            .into_iter()
            .rev()
        {
            let mut range_sum = RangeSum::new(round, range.clone());
            for checkpoint in &checkpoints {
                range_sum =
                    parallel::add_to_range_sum(range_sum, &checkpoint[range.to_offsets()]).unwrap();
            }
            let bytes = range_sum.to_bytes();
            assert!(matches!(
                parallel::add_to_range_sum(range_sum, &bytes[..bytes.len() - 1]),
                Err(SumError::Encoding("size"))
            ));
            sum = parallel::add_checkpoint_range(sum, &range, &bytes).unwrap();
        }
        assert!(encode_checkpoint(&sum) == expected);
    }
}

#[test]
fn parallel_operations_match_at_full_size() {
    let layout = create_default_layout(&create_integer_task(2_000_000, 32, 65_535));
    let fixture = Fixture::with_layout(&layout, 4, 32);
    let upload = fixture.build_valid_upload(0);
    let sums = repeat_sum(
        &fixture.sum_uploads(std::slice::from_ref(&upload)),
        41,
        RoundSums::add_sums,
    );
    let mut checkpoint = vec![0; MaskedSum::get_checkpoint_size(&layout)];
    parallel::write_next_checkpoint(&fixture.round, None, &[&upload.body; 41], &mut checkpoint)
        .unwrap();
    assert!(checkpoint == encode_checkpoint(&sums.masked));
    let sum = MaskedSum::from_checkpoint(&fixture.round, &checkpoint).unwrap();
    let result = parallel::unmask(&sum, &sums.releases, 41, &sums.row_sums).unwrap();
    assert!(result.bytes == sums.unmask().bytes);
    let verified = parallel::verify_result(&layout, &result.certified, &result.bytes).unwrap();
    assert!(
        verified
            .values
            .into_iter()
            .eq(fixture.values.iter().map(|value| 41 * i64::from(*value)))
    );
}
