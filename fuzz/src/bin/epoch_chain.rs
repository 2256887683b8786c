//! A chain of links, or of an earlier release's epochs. Only what was signed verifies. Epochs are then
//! signed again, and so is the last link, to reach later checks.

#![no_main]

use std::sync::LazyLock;

use onesum_fuzz::decode_canonical;
use onesum_fuzz::vectors::{EPOCH_VECTORS, FIXTURES, list_cases};
use onesum_protocol::legacy::SignedEpoch;
use onesum_protocol::{Document, EpochChain, Hashable, RoundNumber, Trust};

static SEEDS: LazyLock<Vec<Vec<u8>>> = LazyLock::new(|| {
    let list_chains = |vectors| list_cases(vectors, "chains", "epochs");
    EPOCH_VECTORS.iter().flat_map(list_chains).collect()
});

static SIGNED: LazyLock<Vec<EpochChain>> = LazyLock::new(|| {
    SEEDS
        .iter()
        .flat_map(|seed| EpochChain::from_bytes(seed))
        .collect()
});

onesum_fuzz::define_target!(SEEDS.clone(), check_input);

fn check_input(input: &[u8]) {
    let Some(chain) = decode_canonical::<EpochChain>(input) else {
        return;
    };
    let fixture = &FIXTURES[if chain.links().is_empty() { 1 } else { 3 }];
    let trust = fixture.without_genesis().trust;
    let (mut epochs, mut links) = (chain.legacy_epochs().to_vec(), chain.links().to_vec());
    if trust.with_epochs(&chain).is_ok() {
        let signed_epochs = || SIGNED.iter().flat_map(EpochChain::legacy_epochs);
        assert!(
            epochs
                .iter()
                .all(|own| signed_epochs().any(|signed| signed.epoch == own.epoch))
        );
        let signed_links = || SIGNED.iter().flat_map(EpochChain::links);
        assert!(
            links
                .iter()
                .all(|own| signed_links().any(|signed| signed.link == own.link))
        );
    }

    if let Some(last) = links.pop() {
        let prefix = EpochChain::from_links(links.clone());
        links.push(fixture.sign_link(last.link));
        return check_chain(&trust, &EpochChain::from_links(links), Some(prefix));
    }
    let ([first_key, second_key, _], mut previous_digest) =
        (&fixture.owner_keys, trust.task.digest());
    for signed in &mut epochs {
        signed.epoch.previous_digest = previous_digest;
        previous_digest = signed.epoch.digest();
        *signed = SignedEpoch::sign(signed.epoch.clone(), [first_key, second_key]);
    }
    let chain = EpochChain::from_legacy_epochs(epochs.clone());
    check_chain(
        &trust,
        &chain,
        epochs.pop().map(|_| EpochChain::from_legacy_epochs(epochs)),
    );
}

fn check_chain(trust: &Trust, chain: &EpochChain, prefix: Option<EpochChain>) {
    if let Ok(latest) = trust.advance_to(chain) {
        let task = &latest.task;
        assert_eq!(
            (task.to_chain(), task.id()),
            (chain.clone(), trust.task.id())
        );
        assert!(task.find_gap(task.parameters().first_round).is_none());
        assert_eq!(task.for_round(RoundNumber(u64::MAX)), task);
        assert!(prefix.is_none_or(|prefix| latest.advance_to(&prefix).is_err()));
    }
}
