//! A release certificate of either version. Only a statement that was signed verifies.

#![no_main]

use std::sync::LazyLock;

use onesum_fuzz::decode_canonical;
use onesum_fuzz::vectors::{FIXTURES, list_published_documents};
use onesum_protocol::v1::Unversioned;
use onesum_protocol::{Certificate, Release, Version};

static SEEDS: LazyLock<[Vec<u8>; 2]> = LazyLock::new(|| list_published_documents("release"));

onesum_fuzz::define_target!(SEEDS.clone(), check_input);

fn check_input(input: &[u8]) {
    let Some(certificate) = decode_canonical::<Certificate<Release>>(input) else {
        return;
    };
    let mut tasks = FIXTURES.iter().map(|fixture| &fixture.trust.task);
    assert_eq!(
        tasks.any(|task| certificate.verify(task).is_ok()),
        SEEDS.iter().any(|seed| seed == input)
    );
    if certificate.statement.version == Version::V1 {
        assert_eq!(
            borsh::from_slice(&input[5..]).ok(),
            Some(Unversioned(certificate))
        );
    }
}
