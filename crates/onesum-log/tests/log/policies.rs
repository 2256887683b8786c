//! The command that replaces the policy.

use onesum_log::{Command, CommandError, VerifiedState};
use onesum_protocol::{Policy, PolicyError, SignedPolicy, Vote, VoteError};

use crate::common::*;

fn build_policy_command(state: &VerifiedState, version: u64, owner_ids: [u8; 2]) -> Command {
    let policy = Policy {
        link_digest: state.state().link_digest,
        version,
        receipt_keys: vec![derive_ballot_key(0).public_key().into()],
        revoked_certificates: Vec::new(),
        tls_authority: None,
        delegates: Vec::new(),
    };
    let sign = |index: u8| {
        Vote::sign(
            &policy,
            index,
            &derive_owner_key(owner_ids[usize::from(index)]),
        )
    };
    Command::SetPolicy(Box::new(SignedPolicy {
        owner_votes: [0, 1].map(sign).into(),
        policy,
    }))
}

#[test]
fn a_policy_needs_two_owners_the_last_link_and_a_higher_version() {
    let (mut cluster, genesis) = Cluster::start(4);
    let forged = cluster.propose(&genesis, build_policy_command(&genesis, 1, [0, 7]));
    let error = PolicyError::from(VoteError::InvalidSignature { signer_index: 1 });
    assert_eq!(forged, Some(Err(CommandError::from(error).into())));

    let (mut cluster, genesis) = Cluster::start(4);
    let first = cluster.decide(&genesis, build_policy_command(&genesis, 5, [0, 1]));
    let recovered = cluster
        .recover_log(build_recovery_base(&first, &[]), 1)
        .unwrap();
    assert_eq!(recovered.chain().policy().unwrap().policy.version, 5);
    for (signed_state, version) in [(&recovered, 5), (&recovered, 4), (&genesis, 6)] {
        let result = recovered.apply_command(&build_policy_command(signed_state, version, [0, 1]));
        assert_eq!(
            result.err(),
            Some(CommandError::OutdatedPolicy { version: 5 })
        );
    }
    let second = cluster.decide(&recovered, build_policy_command(&recovered, 6, [0, 1]));
    assert_eq!(second.state().epoch, recovered.state().epoch);
    cluster.finish_round(&second, 0);
}
