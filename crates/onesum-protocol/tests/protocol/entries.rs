//! Entry validation: each error, and the signatures on which Ed25519 implementations disagree.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::traits::Identity;
use curve25519_dalek::{EdwardsPoint, Scalar};
use onesum_protocol::*;
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha512};

use crate::case::{Case, Hex, Input, Step, alter, assert_cases, flip_each_byte};
use crate::scenario::{FIXTURE, PUBLISHED, ROUND, find_first_selected, prepare, sign_again};

/// An entry for [`ROUND`].
#[derive(Serialize, Deserialize)]
pub struct EntryInput {
    entry: Hex,
}

impl From<Entry> for EntryInput {
    fn from(entry: Entry) -> Self {
        Self {
            entry: Hex::encode(&entry),
        }
    }
}

impl Input for EntryInput {
    fn check(&self, _: &Trust) -> Result<(), Step> {
        self.check_for_round(&ROUND)
    }
}

impl EntryInput {
    pub fn check_for_round(&self, round: &Round) -> Result<(), Step> {
        let verdict = round.validate_entry(&self.entry.decode()?);
        verdict.map(drop).map_err(|error| match error {
            EntryError::OtherVersion => Step::EntryVersion,
            EntryError::InvalidCredential => Step::Credential,
            EntryError::InvalidSignature => Step::EntrySignature,
            EntryError::WeakDeviceKey => Step::DeviceKey,
            EntryError::NotSelected => Step::Selection,
        })
    }
}

/// Encodes `2^255 - 19 + offset`.
fn add_to_prime(offset: i8) -> [u8; 32] {
    alter(&[0xff; 32], |bytes| {
        (bytes[0], bytes[31]) = (0xed_u8.strict_add_signed(offset), 0x7f)
    })
}

pub fn build_cases() -> Vec<Case<EntryInput>> {
    let device = FIXTURE.derive_device(find_first_selected());
    let valid = prepare(&ROUND, find_first_selected()).entry;
    let edit = |edit: &dyn Fn(&mut Entry)| alter(&valid, edit).into();
    let mut devices = (0..).map(|index| FIXTURE.derive_device(index));
    let unselected = devices
        .find(|device| !ROUND.is_selected(device.id()))
        .unwrap();
    let forged_credential = Credential::sign(&FIXTURE.receipt_key, valid.credential.enrolment);
    let unenrolled = Device::new(forged_credential, device.signing_key().clone()).unwrap();
    let later_round = FIXTURE
        .derive_round(ROUND.number().next())
        .with_model(ROUND.model_digest());
    let later_entry = Entry::sign(
        &later_round,
        &device,
        valid.header_digest,
        valid.proof_digest,
    );

    let (accept, reject) = (Case::accept, Case::reject);
    let mut cases = vec![
        accept("valid", valid.into()),
        reject(
            "entry of version 2",
            Step::EntryVersion,
            edit(&|entry| entry.legacy_commitment = Some([0; 32])),
        ),
        reject(
            "a credential document",
            Step::Decode,
            EntryInput {
                entry: Hex::encode(&valid.credential),
            },
        ),
        reject(
            "credential by the receipt key",
            Step::Credential,
            sign_again(&unenrolled, &valid).into(),
        ),
        reject(
            "altered device id",
            Step::Credential,
            edit(&|entry| entry.credential.enrolment.device_id.0[0] ^= 1),
        ),
        reject(
            "altered header digest",
            Step::EntrySignature,
            edit(&|entry| entry.header_digest.0[0] ^= 1),
        ),
        reject(
            "altered proof digest",
            Step::EntrySignature,
            edit(&|entry| entry.proof_digest.0[0] ^= 1),
        ),
        reject(
            "signed for another round",
            Step::EntrySignature,
            later_entry.into(),
        ),
        reject(
            "signed for another model",
            Step::EntrySignature,
            prepare(
                &ROUND.clone().with_model(ModelDigest::NONE),
                find_first_selected(),
            )
            .entry
            .into(),
        ),
        reject(
            "not selected",
            Step::Selection,
            sign_again(&unselected, &valid).into(),
        ),
    ];
    cases.extend(build_signature_cases(&valid));
    cases
}

/// Signatures that ZIP-215 accepts and RFC 8032 libraries may not, and the reverse.
fn build_signature_cases(valid: &Entry) -> Vec<Case<EntryInput>> {
    let (secret, nonce, zero) = (Scalar::from(1234_u32), Scalar::from(5678_u32), Scalar::ZERO);
    let encode = |scalar: Scalar, torsion: EdwardsPoint| {
        (
            scalar,
            (EdwardsPoint::mul_base(&scalar) + torsion).compress().0,
        )
    };
    let (identity, torsion) = (EdwardsPoint::identity(), EIGHT_TORSION[1]);
    let (key, point) = (encode(secret, identity), encode(nonce, identity));
    let unreduced_identity = (zero, add_to_prime(1));
    let negative_zero = (
        zero,
        alter(&identity.compress().0, |bytes| bytes[31] |= 0x80),
    );
    let off_curve = (zero, Scalar::from(2_u8).to_bytes());
    let sign = |key, point| sign_with_points(valid, key, point).into();
    let unreduced_response = alter(&sign_with_points(valid, key, point), add_group_order);

    let (accept, reject) = (Case::accept, Case::reject);
    vec![
        accept("signature: prime-order key and R", sign(key, point)),
        accept(
            "signature: mixed-order R",
            sign(key, encode(nonce, torsion)),
        ),
        accept(
            "signature: mixed-order key",
            sign(encode(secret, torsion), point),
        ),
        accept("signature: small-order R", sign(key, encode(zero, torsion))),
        accept(
            "signature: R with unreduced y",
            sign(key, unreduced_identity),
        ),
        accept(
            "signature: R with negative zero x",
            sign(key, negative_zero),
        ),
        reject(
            "signature: R not on the curve",
            Step::EntrySignature,
            sign(key, off_curve),
        ),
        reject(
            "signature: key not on the curve",
            Step::EntrySignature,
            sign(off_curve, point),
        ),
        reject(
            "signature: unreduced S",
            Step::EntrySignature,
            unreduced_response.into(),
        ),
        reject(
            "identity device key",
            Step::DeviceKey,
            sign(encode(zero, identity), point),
        ),
        reject(
            "device key of order 8",
            Step::DeviceKey,
            sign(encode(zero, torsion), point),
        ),
        reject(
            "unreduced device key",
            Step::DeviceKey,
            sign(unreduced_identity, point),
        ),
    ]
}

/// Enrols any encoded key and signs with any encoded R. Each comes with its prime-order logarithm.
fn sign_with_points(
    entry: &Entry,
    (secret, key): (Scalar, [u8; 32]),
    (nonce, point): (Scalar, [u8; 32]),
) -> Entry {
    let enrolment = Enrolment {
        device_id: entry.device_id(),
        device_key: PublicKey(key),
    };
    let credential = Credential::sign(&FIXTURE.enrolment_key, enrolment);
    let mut entry = Entry {
        credential,
        ..*entry
    };
    let transcript = [point, key, hash_entry_statement(&entry).0].concat();
    let challenge = Scalar::from_bytes_mod_order_wide(&Sha512::digest(transcript).into());
    let response = nonce + challenge * secret;
    entry
        .signature
        .0
        .copy_from_slice(&[point, response.to_bytes()].concat());
    entry
}

/// Computes the digest that a device signs in [`ROUND`], from the specification's definition.
pub fn hash_entry_statement(entry: &Entry) -> Digest {
    let unsigned_fields = &entry.to_bytes()[5..][..Entry::SIZE - 64];
    let statement = [
        &ROUND.descriptor_digest().0,
        unsigned_fields,
        &ROUND.model_digest().0,
    ]
    .concat();
    Digest(blake3::derive_key("onesum v3 entry statement", &statement))
}

/// Replaces S with S + (order - 1) + 1, over the integers.
fn add_group_order(entry: &mut Entry) {
    let mut carry = true;
    for (byte, addend) in entry.signature.0[32..]
        .iter_mut()
        .zip((-Scalar::ONE).to_bytes())
    {
        (*byte, carry) = byte.carrying_add(addend, carry);
    }
}

#[test]
fn each_case_fails_at_its_step() {
    assert_cases(&build_cases(), &FIXTURE.trust);
}

#[test]
fn a_change_to_any_byte_is_rejected() {
    let entry = prepare(&ROUND, find_first_selected()).entry;
    for (index, bytes) in flip_each_byte(&entry.to_bytes()).enumerate() {
        let input = EntryInput { entry: Hex(bytes) };
        assert!(input.check(&FIXTURE.trust).is_err(), "byte {index}");
    }
}

/// A batch that holds a bad signature falls back to single verification, so both paths are run.
#[test]
fn batch_and_single_verification_agree() {
    let valid = prepare(&ROUND, find_first_selected()).entry;
    let unsigned = alter(&valid, |entry| entry.signature.0[40] ^= 1);
    for case in build_cases() {
        let Ok(entry) = case.input.entry.decode::<Entry>() else {
            continue;
        };
        let find_error = |entries: &[Entry]| ROUND.validate_entries(entries).err();
        let error = ROUND
            .validate_entry(&entry)
            .err()
            .map(|source| InvalidEntry { index: 1, source });
        assert_eq!(
            find_error(&[valid, entry, valid]),
            error,
            "case: {}",
            case.name
        );
        let last_error = InvalidEntry {
            index: 2,
            source: EntryError::InvalidSignature,
        };
        assert_eq!(
            find_error(&[valid, entry, unsigned]),
            error.or(Some(last_error)),
            "case: {}",
            case.name
        );
    }
}

/// Errors that cancel would pass a batch whose coefficients were equal or predictable.
#[test]
fn signature_errors_do_not_cancel_in_a_batch() {
    let valid = prepare(&ROUND, find_first_selected()).entry;
    let response = Scalar::from_bytes_mod_order(*valid.signature.0.last_chunk().unwrap());
    let entries = [Scalar::ONE, -Scalar::ONE].map(|offset| {
        alter(&valid, |entry| {
            entry.signature.0[32..].copy_from_slice((response + offset).as_bytes())
        })
    });
    let expected = InvalidEntry {
        index: 0,
        source: EntryError::InvalidSignature,
    };
    assert_eq!(ROUND.validate_entries(&entries).err(), Some(expected));
}

#[test]
fn the_error_names_the_index_across_batches() {
    let entries = PUBLISHED.members.entries()[..600].to_vec();
    assert_eq!(
        ROUND.validate_entries(&entries).unwrap().len(),
        entries.len()
    );
    for index in [0, 255, 256, 599] {
        let altered = alter(&entries, |entries| entries[index].proof_digest.0[0] ^= 1);
        let expected = InvalidEntry {
            index,
            source: EntryError::InvalidSignature,
        };
        assert_eq!(ROUND.validate_entries(&altered).err(), Some(expected));
    }
}

#[test]
fn small_order_and_unreduced_keys_are_weak() {
    let small_order = EIGHT_TORSION.map(|point| point.compress().0);
    for key in small_order.into_iter().chain((0..19).map(add_to_prime)) {
        assert!(!PublicKey(key).is_strong());
        assert!(!PublicKey(alter(&key, |bytes| bytes[31] ^= 0x80)).is_strong());
    }
    // The point with y = 3 has large order, so only its encoding as p + 3 makes it weak.
    assert!(PublicKey(Scalar::from(3_u8).to_bytes()).is_strong());
}
