//! A ledger value of any format version.

#![no_main]

// The records are private to the aggregator, so the target compiles their modules.
#[path = "../../../crates/onesum-state/src/ledger/decisions.rs"]
#[allow(dead_code)]
mod decisions;
#[path = "../../../crates/onesum-state/src/ledger/migration.rs"]
mod migration;
#[path = "../../../crates/onesum-state/src/ledger/records.rs"]
#[allow(dead_code)]
mod records;

use migration::{
    BatchV1, ClockV1, ClockV2, EarlierSchedule, LineageV1, LineageV2, NodeRecordV1, Refusals,
    ScheduleV1,
};
use onesum_fuzz::decode_canonical;
use onesum_protocol::Document;
use records::{
    Batch, Clock, CoveredPrefix, LeaseRecord, Lineage, NodeRecord, RangeRecord, RoundModel,
    Schedule,
};

struct Format {
    build_seed: fn() -> Vec<u8>,
    check_input: fn(&[u8]),
}

const FORMATS: [Format; 20] = [
    describe_format::<Batch, Batch>(),
    describe_format::<BatchV1, Batch>(),
    describe_format::<Clock, Clock>(),
    describe_format::<ClockV1, Clock>(),
    describe_format::<ClockV2, Clock>(),
    describe_format::<CoveredPrefix, CoveredPrefix>(),
    describe_format::<LeaseRecord, LeaseRecord>(),
    describe_format::<Lineage, Lineage>(),
    describe_format::<LineageV1, Lineage>(),
    describe_format::<LineageV2, Lineage>(),
    describe_format::<NodeRecord, NodeRecord>(),
    describe_format::<NodeRecordV1, NodeRecord>(),
    describe_format::<RangeRecord, RangeRecord>(),
    describe_format::<Refusals, Batch>(),
    describe_format::<RoundModel, RoundModel>(),
    describe_format::<Schedule, Schedule>(),
    describe_format::<ScheduleV1, Schedule>(),
    describe_format::<EarlierSchedule<2>, Schedule>(),
    describe_format::<EarlierSchedule<3>, Schedule>(),
    describe_format::<EarlierSchedule<4>, Schedule>(),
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
    (0..256)
        .map(|size| [&T::MAGIC[..], &[T::VERSION], &vec![0; size]].concat())
        .find(|bytes| T::from_bytes(bytes).is_ok())
        .unwrap()
}
