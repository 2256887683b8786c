//! An epoch chain. Only what the owners signed verifies. It is then signed again, to reach later checks.

#![no_main]

use std::sync::LazyLock;

use onesum_fuzz::decode_canonical;
use onesum_fuzz::vectors::{FIXTURES, list_epoch_documents};
use onesum_protocol::{Document, Epoch, EpochChain, Hashable, RoundNumber, SignedEpoch};

static SEEDS: LazyLock<Vec<Vec<u8>>> = LazyLock::new(|| list_epoch_documents("chains", "epochs"));

static SIGNED_EPOCHS: LazyLock<Vec<Epoch>> = LazyLock::new(|| {
    let chains = SEEDS
        .iter()
        .filter_map(|seed| EpochChain::from_bytes(seed).ok());
    chains
        .flat_map(|chain| chain.0)
        .map(|link| link.epoch)
        .collect()
});

onesum_fuzz::define_target!(SEEDS.clone(), check_input);

fn check_input(input: &[u8]) {
    let Some(mut chain) = decode_canonical::<EpochChain>(input) else {
        return;
    };
    let (trust, [first_key, second_key, _]) = (&FIXTURES[1].trust, &FIXTURES[1].owner_keys);
    if trust.with_epochs(&chain).is_ok() {
        assert!(
            chain
                .0
                .iter()
                .all(|link| SIGNED_EPOCHS.contains(&link.epoch))
        );
    }

    let mut previous_digest = trust.task.digest();
    for link in &mut chain.0 {
        link.epoch.previous_digest = previous_digest;
        previous_digest = link.epoch.digest();
        *link = SignedEpoch::sign(link.epoch.clone(), [first_key, second_key]);
    }
    let Ok(latest) = trust.advance_to(&chain) else {
        return;
    };
    let task = &latest.task;
    assert_eq!((task.to_chain(), task.root()), (chain.clone(), &trust.task));
    assert!(task.find_gap(task.parameters().first_round).is_none());
    assert_eq!(task.for_round(RoundNumber(u64::MAX)), task);
    assert!(chain.0.pop().is_none() || latest.advance_to(&chain).is_err());
}
