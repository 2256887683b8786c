//! One or more chains for each step of a chain's verification.

use onesum_protocol::testing::{Fixture, sign_votes};
use onesum_protocol::*;
use serde::{Deserialize, Serialize};

use crate::case::{Case, Hex, Input, Step, alter};
use crate::scenario::*;

/// A chain that is offered to a verifier which holds `known_epochs`.
#[derive(Serialize, Deserialize)]
pub struct ChainInput {
    pub known_epochs: Hex,
    pub epochs: Hex,
    /// It is added to the trust file.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub genesis_digest: Option<onesum_protocol::Digest>,
}

impl Input for ChainInput {
    fn check(&self, trust: &Trust) -> Result<(), Step> {
        let trust = alter(trust, |trust| trust.genesis_digest = self.genesis_digest);
        let known = trust.with_epochs(&self.known_epochs.decode()?)?;
        Ok(known.advance_to(&self.epochs.decode()?).map(drop)?)
    }
}

impl From<EpochError> for Step {
    fn from(error: EpochError) -> Self {
        match error {
            EpochError::InvalidLink(error) => match error {
                ChainError::WrongPreviousDigest { .. } => Self::LinkPrevious,
                ChainError::InvalidOwnerVotes { .. } => Self::LinkOwners,
                ChainError::InvalidProposal { .. } | ChainError::InvalidRoster(_) => {
                    Self::LinkProposal
                }
                ChainError::InvalidBoundary { .. } => Self::LinkBoundary,
                ChainError::InvalidReplicaVotes { .. } => Self::LinkVotes,
                ChainError::Truncated
                | ChainError::Forked { .. }
                | ChainError::OmitsRosterChange => Self::EpochSuccessor,
            },
            EpochError::InvalidPolicy(_) => Self::Policy,
            EpochError::OtherGenesis | EpochError::GenesisUnpinned => Self::ChainGenesis,
            EpochError::OtherTask | EpochError::WeakerFirstTask(_) => Self::ChainTask,
            EpochError::TooLong(_) => Self::EpochCount,
            EpochError::BrokenLink(_) => Self::EpochLink,
            EpochError::Unauthorized(_) => Self::EpochSignature,
            EpochError::OutOfRange(_) => Self::EpochRange,
            EpochError::ChangedParameters(_) => Self::EpochTask,
            EpochError::Outdated { .. } | EpochError::Forked | EpochError::OmitsRosterChange => {
                Self::EpochSuccessor
            }
        }
    }
}

fn offer_links(known: &[SignedLink], offered: &[SignedLink]) -> ChainInput {
    ChainInput {
        genesis_digest: None,
        known_epochs: Hex::encode(&EpochChain::from_links(known.into())),
        epochs: Hex::encode(&EpochChain::from_links(offered.into())),
    }
}

pub fn offer_chain(known: &Fixture, offered: &Fixture) -> ChainInput {
    let [known_epochs, epochs] =
        [known, offered].map(|one| Hex::encode(&one.trust.task.to_chain()));
    ChainInput {
        genesis_digest: None,
        known_epochs,
        epochs,
    }
}

/// Offers the links of `fixture`, after `edit` has changed the last one.
fn alter_last_link(fixture: &Fixture, edit: impl FnOnce(&mut SignedLink)) -> ChainInput {
    let links = fixture.trust.task.links().to_vec();
    offer_links(&[], &alter(&links, |links| edit(links.last_mut().unwrap())))
}

/// Like [`alter_last_link`], but the first roster signs the changed link.
pub fn sign_last_link(fixture: &Fixture, edit: impl FnOnce(&mut Link)) -> ChainInput {
    alter_last_link(fixture, |signed| {
        *signed = FIXTURE.sign_link(alter(&signed.link, edit))
    })
}

pub fn get_genesis(link: &mut Link) -> &mut Genesis {
    match &mut link.proposal.kind {
        LinkKind::Genesis(genesis) => genesis,
        kind => panic!("expected a genesis; got {kind:?}"),
    }
}

pub fn build_cases() -> Vec<Case<ChainInput>> {
    use Step::*;
    let (empty, last) = (FIXTURE.without_genesis(), Some(&ABORTED.outcome));
    let (changed, recovered) = (
        FIXTURE.change_roster(last, replace_first_replica),
        FIXTURE.recover(last, 1),
    );
    let (grown, repeated) = (
        FIXTURE.grow(last),
        recovered.change_roster(None, replace_first_replica),
    );
    let longest = changed.grow(last).recover(last, 1);
    let (links, other_key) = (changed.trust.task.links(), FIXTURE.trainer_key.public_key());
    let omit_replicas = |indexes: &[u8]| {
        sign_last_link(&recovered, |link| {
            if let LinkKind::Recovery { absent_indexes, .. } = &mut link.proposal.kind {
                *absent_indexes = indexes.into();
            }
        })
    };
    let edit_roster = |fixture, edit: &dyn Fn(&mut Roster)| {
        sign_last_link(fixture, |link| edit(&mut link.proposal.roster))
    };
    let edit_boundary = |fixture, edit: fn(&mut Boundary)| {
        sign_last_link(fixture, |link| edit(&mut link.boundaries[0]))
    };
    let truncated = alter(&FIXTURE.trust.task.to_chain().to_bytes(), |bytes| {
        _ = bytes.pop()
    });
    let (accept, reject) = (Case::accept, Case::reject);
    let pin_genesis = |genesis_digest, offered: &Fixture| ChainInput {
        genesis_digest: Some(genesis_digest),
        ..offer_chain(&empty, offered)
    };
    let (own_digest, other_digest) = (links[0].link.digest(), links[1].link.digest());
    vec![
        Case::accept("pinned genesis", pin_genesis(own_digest, &changed)),
        Case::reject(
            "other genesis than the pinned one",
            ChainGenesis,
            pin_genesis(other_digest, &FIXTURE),
        ),
        Case::reject(
            "roster change after another genesis",
            ChainGenesis,
            pin_genesis(other_digest, &changed),
        ),
        Case::accept(
            "recovery after another genesis",
            pin_genesis(other_digest, &recovered),
        ),
        accept("no link", offer_chain(&empty, &empty)),
        accept("genesis", offer_chain(&empty, &FIXTURE)),
        accept(
            "replacement, growth and recovery",
            offer_chain(&FIXTURE, &longest),
        ),
        accept("recovery without one replica", omit_replicas(&[3])),
        accept(
            "fork with a higher recovery_count",
            offer_chain(&recovered, &FIXTURE.recover(None, 2)),
        ),
        reject(
            "truncated document",
            Decode,
            ChainInput {
                genesis_digest: None,
                epochs: Hex(truncated),
                ..offer_links(&[], &[])
            },
        ),
        reject(
            "missing genesis",
            LinkPrevious,
            offer_links(&[], &links[1..]),
        ),
        reject(
            "repeated link",
            LinkPrevious,
            offer_links(&[], &[links, &links[1..]].concat()),
        ),
        reject(
            "altered roster",
            LinkOwners,
            alter_last_link(&changed, |signed| {
                signed
                    .link
                    .proposal
                    .roster
                    .measurements
                    .push(Digest::default())
            }),
        ),
        reject(
            "one owner twice",
            LinkOwners,
            alter_last_link(&changed, |signed| {
                signed.owner_votes[1] = signed.owner_votes[0]
            }),
        ),
        reject(
            "signer is no owner",
            LinkOwners,
            alter_last_link(&changed, |signed| {
                signed.owner_votes[1] = Vote::sign(&signed.link.proposal, 1, &FIXTURE.trainer_key)
            }),
        ),
        reject(
            "genesis with other voting_keys",
            LinkProposal,
            edit_roster(&FIXTURE, &|roster| roster.authorities.voting_keys.reverse()),
        ),
        reject(
            "genesis with another enrolment_key",
            LinkProposal,
            edit_roster(&FIXTURE, &|roster| roster.enrolment_keys = vec![other_key]),
        ),
        reject(
            "genesis without measurements",
            LinkProposal,
            edit_roster(&FIXTURE, &|roster| roster.measurements.clear()),
        ),
        reject(
            "roster change as the first link",
            LinkProposal,
            sign_last_link(&FIXTURE, |link| link.proposal.kind = LinkKind::RosterChange),
        ),
        reject(
            "second genesis",
            LinkProposal,
            sign_last_link(&changed, |link| {
                link.proposal.kind = links[0].link.proposal.kind.clone()
            }),
        ),
        reject(
            "roster change without enrolment_keys",
            LinkProposal,
            edit_roster(&changed, &|roster| roster.enrolment_keys.clear()),
        ),
        reject(
            "roster change that delegates to the enrolment key",
            LinkProposal,
            edit_roster(&changed, &|roster| {
                let (key, expires_at) = (roster.enrolment_keys[0], 1);
                roster.delegated_enrolment_keys =
                    vec![onesum_protocol::DelegatedKey { key, expires_at }];
            }),
        ),
        reject(
            "roster change with four delegated keys",
            LinkProposal,
            edit_roster(&changed, &|roster| {
                roster.delegated_enrolment_keys =
                    Vec::from_iter((1..=4).map(|seed| onesum_protocol::DelegatedKey {
                        key: SigningKey::from_seed(&[seed; 32]).public_key(),
                        expires_at: 1,
                    }));
            }),
        ),
        reject(
            "roster change that moves a key",
            LinkProposal,
            edit_roster(&changed, &|roster| roster.platform_keys.swap(1, 2)),
        ),
        reject(
            "roster change with a higher recovery_count",
            LinkProposal,
            sign_last_link(&changed, |link| link.proposal.recovery_count = 1),
        ),
        reject(
            "recovery with another voting key",
            LinkProposal,
            edit_roster(&recovered, &|roster| {
                roster.authorities.voting_keys[0] = other_key
            }),
        ),
        reject(
            "recovery_count does not grow",
            LinkProposal,
            sign_last_link(&recovered, |link| link.proposal.recovery_count = 0),
        ),
        reject(
            "recovery without two of four replicas",
            LinkProposal,
            omit_replicas(&[2, 3]),
        ),
        reject("absent index 4", LinkProposal, omit_replicas(&[4])),
        reject(
            "roster change with a gap",
            LinkBoundary,
            edit_boundary(&changed, |boundary| boundary.first_round.0 += 1),
        ),
        reject(
            "recovery at the next round",
            LinkBoundary,
            edit_boundary(&recovered, |boundary| {
                boundary.first_round = boundary.gap_start
            }),
        ),
        reject(
            "gap_start is 0",
            LinkBoundary,
            edit_boundary(&recovered, |boundary| boundary.gap_start.0 = 0),
        ),
        reject(
            "genesis outside its range",
            LinkBoundary,
            edit_boundary(&FIXTURE, |boundary| boundary.first_round = RECOVERED_ROUND),
        ),
        reject(
            "altered boundary",
            LinkVotes,
            alter_last_link(&recovered, |signed| {
                signed.link.boundaries[0].gap_start.0 += 1
            }),
        ),
        reject(
            "genesis with three votes",
            LinkVotes,
            alter_last_link(&FIXTURE, |signed| _ = signed.replica_votes.pop()),
        ),
        reject(
            "recovery with three votes",
            LinkVotes,
            alter_last_link(&recovered, |signed| _ = signed.replica_votes.pop()),
        ),
        reject(
            "roster change signed by the new roster",
            LinkVotes,
            alter_last_link(&changed, |signed| {
                signed.replica_votes = sign_votes(&signed.link, &changed.voting_keys[..3])
            }),
        ),
        reject(
            "genesis of another spec",
            ChainTask,
            sign_last_link(&FIXTURE, |link| {
                get_genesis(link).tasks[0].spec_digest.0[0] ^= 1
            }),
        ),
        reject(
            "link without the task",
            ChainTask,
            sign_last_link(&changed, |link| link.boundaries.clear()),
        ),
        reject(
            "new task with an earlier outcome",
            EpochRange,
            edit_boundary(&FIXTURE, |boundary| boundary.last_outcome_digest.0[0] = 1),
        ),
        reject(
            "replayed prefix",
            EpochSuccessor,
            offer_chain(&changed, &FIXTURE),
        ),
        reject(
            "no link after a genesis",
            EpochSuccessor,
            offer_chain(&FIXTURE, &empty),
        ),
        reject(
            "fork with the same recovery_count",
            EpochSuccessor,
            offer_chain(&recovered, &FIXTURE.recover(None, 1)),
        ),
        reject(
            "recovery that omits a roster change",
            EpochSuccessor,
            offer_chain(&changed, &recovered),
        ),
        accept(
            "recovery that omits a last roster change which removed nothing",
            offer_chain(&grown, &recovered),
        ),
        accept(
            "recovery that omits the last roster change, and then repeats it",
            offer_chain(&changed, &repeated),
        ),
        reject(
            "recovery that omits the last roster change, and then makes another",
            EpochSuccessor,
            offer_chain(&changed, &recovered.grow(None)),
        ),
        reject(
            "recovery that omits a roster change with a policy",
            EpochSuccessor,
            offer_chain(&changed.set_policy(|_| ()), &repeated),
        ),
        reject(
            "recovery that omits two roster changes",
            EpochSuccessor,
            offer_chain(&changed.grow(last), &repeated),
        ),
    ]
}
