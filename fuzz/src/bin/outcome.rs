//! An outcome certificate of any version. Its statement is signed again, to reach later checks.

#![no_main]

use onesum_fuzz::decode_canonical;
use onesum_fuzz::vectors::{FIXTURES, VECTORS, decode_hex};
use onesum_protocol::v1::Unversioned;
use onesum_protocol::{Certificate, Document, MemberList, Outcome, VerifiedOutcome, Version};

onesum_fuzz::define_target!(list_seeds(), check_input);

fn list_seeds() -> impl Iterator<Item = Vec<u8>> {
    [
        (0, "results"),
        (1, "results"),
        (1, "migrated_results"),
        (2, "results"),
    ]
    .into_iter()
    .flat_map(|(index, field)| VECTORS[index][field].as_array().unwrap())
    .map(|case| decode_hex(&case["outcome"]))
}

fn check_input(input: &[u8]) {
    let Some(certificate) = decode_canonical::<Certificate<Outcome>>(input) else {
        return;
    };
    let outcome = certificate.statement;
    if outcome.version == Version::V1 {
        assert_eq!(
            borsh::from_slice(&input[5..]).ok(),
            Some(Unversioned(certificate))
        );
    }
    for fixture in FIXTURES.iter() {
        let task = &fixture.trust.task;
        let is_same_version = task.for_round(outcome.round()).version() == outcome.version;
        if is_same_version
            && let Ok(verified) =
                VerifiedOutcome::new(fixture.certify(outcome), task, outcome.round())
        {
            assert!(
                outcome
                    .to_release()
                    .is_none_or(|release| task.is_releasable(release.members.count))
            );
            assert!(verified.verify_chain(Some(&verified)).is_err());
            let audit = verified.audit_members(&MemberList::default().to_bytes());
            assert!(audit.is_err() || outcome.verdict.abort_reason().is_some());
        }
    }
}
