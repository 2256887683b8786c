//! HPKE: an accepted encapsulation always gives secrets, and they belong to one device and round.

use curve25519_dalek::constants::{ED25519_BASEPOINT_POINT, EIGHT_TORSION, X25519_BASEPOINT};
use onesum_crypto::KeySum;
use onesum_protocol::*;
use rand::prelude::*;

use crate::case::alter;
use crate::scenario::{DIMENSION, FIXTURE, ROUND, find_first_selected};

/// Encodes `2^255 - 19 + offset`.
pub fn add_to_prime(offset: i8) -> [u8; 32] {
    alter(&[0xff; 32], |bytes| {
        (bytes[0], bytes[31]) = (0xed_u8.strict_add_signed(offset), 0x7f)
    })
}

/// Lists all five canonical points of small order, and each kind of non-canonical encoding.
pub fn list_weak_encapsulations() -> [(&'static str, Encapsulation); 9] {
    let encode_torsion = |index: usize| EIGHT_TORSION[index].to_montgomery().0;
    [
        ("order 2", encode_torsion(4)),
        ("order 4", encode_torsion(2)),
        ("order 4 on the twist", add_to_prime(-1)),
        ("first point of order 8", encode_torsion(1)),
        ("second point of order 8", encode_torsion(3)),
        ("unreduced 0", add_to_prime(0)),
        ("unreduced 1", add_to_prime(1)),
        ("unreduced base point", add_to_prime(9)),
        (
            "base point with the top bit set",
            alter(&X25519_BASEPOINT.0, |bytes| bytes[31] |= 0x80),
        ),
    ]
    .map(|(name, bytes)| (name, Encapsulation(bytes)))
}

#[test]
fn every_accepted_encapsulation_decapsulates() {
    let round_key = FIXTURE.derive_round_key(ROUND.number());
    let mut rng = StdRng::seed_from_u64(1);
    let near_zero = (0..=32).map(|value| alter(&[0; 32], |bytes| bytes[0] = value));
    let near_prime = (-32..19).map(add_to_prime);
    let torsion = EIGHT_TORSION.map(|point| point.to_montgomery().0);
    let mixed_order =
        EIGHT_TORSION.map(|point| (point + ED25519_BASEPOINT_POINT).to_montgomery().0);
    let random = (0..1000).map(|_| rng.random());
    let points = near_zero
        .chain(near_prime)
        .chain(torsion)
        .chain(mixed_order)
        .chain(random);
    let accepted: Vec<_> = points
        .map(Encapsulation)
        .filter(Encapsulation::is_strong)
        .collect();
    assert!(accepted.len() > 500);
    for encapsulation in accepted {
        let secrets = round_key.decapsulate(&ROUND, DeviceId([1; 16]), &encapsulation);
        assert!(secrets.is_ok(), "{encapsulation:?}");
    }
}

#[test]
fn small_order_points_would_fail_in_the_enclave() {
    let round_key = FIXTURE.derive_round_key(ROUND.number());
    for (name, encapsulation) in &list_weak_encapsulations()[..7] {
        let secrets = round_key.decapsulate(&ROUND, DeviceId([1; 16]), encapsulation);
        assert!(secrets.is_err() && !encapsulation.is_strong(), "{name}");
    }
}

#[test]
fn a_copied_encapsulation_gives_an_unrelated_seed() {
    let (round_key, device_id) = (FIXTURE.derive_round_key(ROUND.number()), DeviceId([1; 16]));
    let hash_key = |round: &Round, device_id| {
        let seed = round_key.decapsulate(round, device_id, &Encapsulation(X25519_BASEPOINT.0));
        let mut key = KeySum::default();
        key.add_seed(&seed.unwrap());
        key.compute_digest()
    };

    // The other round keeps the key pair, so only the HPKE context separates the two.
    let descriptor = alter(ROUND.descriptor(), |descriptor| {
        descriptor.round = descriptor.round.next()
    });
    let other_round = Round::from_trusted_descriptor(ROUND.task().clone(), descriptor);
    for other in [
        hash_key(&ROUND, DeviceId([2; 16])),
        hash_key(&other_round.with_model(ROUND.model_digest()), device_id),
        hash_key(&ROUND.clone().with_model(ModelDigest::NONE), device_id),
    ] {
        assert_ne!(other, hash_key(&ROUND, device_id));
    }
}

#[test]
fn a_small_order_round_key_gives_no_secrets() {
    let descriptor = alter(ROUND.descriptor(), |descriptor| {
        descriptor.round_public_key = [0; 32]
    });
    let round = Round::from_trusted_descriptor(ROUND.task().clone(), descriptor);
    let mut rng = StdRng::seed_from_u64(3);
    let device = FIXTURE.derive_device(find_first_selected());
    let submission = prepare_submission(&round, &device, &[0; DIMENSION], &mut rng);
    assert!(matches!(submission, Err(SubmissionError::Encapsulation(_))));
}

/// A device cannot choose its encapsulation, so even a rare false refusal would exclude honest ones.
#[test]
fn only_values_from_the_prime_upwards_are_unreduced() {
    for offset in -32..19 {
        let bytes = add_to_prime(offset);
        assert_eq!(
            Encapsulation(bytes).is_strong(),
            offset < -1,
            "p + {offset}"
        );
        for index in 1..32 {
            let smaller = alter(&bytes, |bytes| bytes[index] -= 1);
            assert!(
                Encapsulation(smaller).is_strong(),
                "p + {offset} - 256^{index}"
            );
        }
    }
}
