//! An announcement. It has one encoding, and only a descriptor and round keys that were signed verify.

#![no_main]

use std::sync::LazyLock;

use onesum_fuzz::decode_canonical;
use onesum_fuzz::vectors::{FIXTURES, VECTORS, list_cases};
use onesum_protocol::{Announcement, Document};

static SEEDS: LazyLock<Vec<Vec<u8>>> =
    LazyLock::new(|| list_cases(&VECTORS[2], "announcements", "announcement"));

static SIGNED: LazyLock<Vec<Announcement>> = LazyLock::new(|| {
    SEEDS
        .iter()
        .flat_map(|seed| Announcement::from_bytes(seed))
        .collect()
});

onesum_fuzz::define_target!(SEEDS.clone(), check_input);

fn check_input(input: &[u8]) {
    if let Some(announcement) = decode_canonical::<Announcement>(input)
        && let Ok(round) = announcement.verify(&FIXTURES[3].trust)
    {
        assert!(
            SIGNED
                .iter()
                .any(|signed| signed.certificate.statement == *round.descriptor())
        );
        assert!(round.round_keys().iter().flatten().count() >= round.quorum_size());
        for key in &announcement.round_keys {
            assert!(key.replica_index() < round.seed_count());
            assert!(SIGNED.iter().any(|signed| signed.round_keys.contains(key)));
        }
    }
}
