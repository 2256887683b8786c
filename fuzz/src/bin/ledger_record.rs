//! A ledger value of any format version. It has one encoding.

#![no_main]

use onesum_fuzz::decode_canonical;
use onesum_migrate::formats::{BatchV1, BatchV2, RetentionV1};
use onesum_protocol::Document;
use onesum_state::ledger::{
    Batch, CoveredPrefix, DecisionVersion, LeaseRecord, Lineage, LineageV1, LineageV2, LinkRecord,
    NodeRecord, RangeRecord, Refusals, Retention, RoundModel, RoundTimerRecord, Schedule,
    UnconfirmedStart,
};

struct Format {
    build_seed: fn() -> Vec<u8>,
    check_input: fn(&[u8]),
}

const FORMATS: [Format; 19] = [
    describe_format::<Batch, Batch>(),
    describe_format::<BatchV1, BatchV1>(),
    describe_format::<BatchV2, BatchV2>(),
    describe_format::<RoundTimerRecord, RoundTimerRecord>(),
    describe_format::<CoveredPrefix, CoveredPrefix>(),
    describe_format::<DecisionVersion, DecisionVersion>(),
    describe_format::<LeaseRecord, LeaseRecord>(),
    describe_format::<Lineage, Lineage>(),
    describe_format::<LineageV1, Lineage>(),
    describe_format::<LineageV2, Lineage>(),
    describe_format::<LinkRecord, LinkRecord>(),
    describe_format::<NodeRecord, NodeRecord>(),
    describe_format::<RangeRecord, RangeRecord>(),
    describe_format::<Refusals, Refusals>(),
    describe_format::<Retention, Retention>(),
    describe_format::<RetentionV1, RetentionV1>(),
    describe_format::<RoundModel, RoundModel>(),
    describe_format::<Schedule, Schedule>(),
    describe_format::<UnconfirmedStart, UnconfirmedStart>(),
];

onesum_fuzz::define_target!(FORMATS.map(|format| (format.build_seed)()), check_input);

fn check_input(input: &[u8]) {
    for format in FORMATS {
        (format.check_input)(input);
    }
}

const fn describe_format<Stored: Document, Current: Document + From<Stored>>() -> Format {
    Format {
        build_seed: build_seed::<Stored>,
        check_input: |input| {
            if let Some(stored) = decode_canonical::<Stored>(input) {
                assert!(decode_canonical::<Current>(&Current::from(stored).to_bytes()).is_some());
            }
        },
    }
}

/// Returns the valid encoding of `T` whose fields are all zero.
fn build_seed<T: Document>() -> Vec<u8> {
    (0..1024)
        .map(|size| [&T::MAGIC[..], &[T::VERSION], &vec![0; size]].concat())
        .find(|bytes| T::from_bytes(bytes).is_ok())
        .unwrap()
}
