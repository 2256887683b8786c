//! Chooses what a recovery continues: a state, and the links and the policy after it.

use std::collections::BTreeSet;

use onesum_protocol::{
    EpochChain, LinkKind, OWNER_THRESHOLD, ROUNDS_PER_RECOVERY, SignedLink, SigningKey, Trust,
    Version, Witness, generate_secret,
};
use onesum_quorum::{BaseExtension, CertifiedState, LinkRequest, RecoveryBase, VerifiedState};
use onesum_state::StateError;
use onesum_state::ledger::Head;
use onesum_state::recovery::read_log_state;

use crate::chain_size::{ChainReserve, check_chain_size};
use crate::error::{AdminError, Result};
use crate::inspection::select_latest;
use crate::links::index_owner_keys;
use crate::{Admin, ReplicaInspection, sign_policy};

/// What the owners keep beside their keys. It is unverified.
#[derive(Clone, Debug, Default)]
pub struct OwnerRecords {
    /// The last recovery that they have signed.
    pub request: Option<LinkRequest>,
    /// The latest chain that one of their commands has seen, with its policy.
    pub chain: EpochChain,
    /// The states after their last change of a task, and those of [`Admin::read_stored_states`].
    pub states: Vec<CertifiedState>,
}

impl Admin {
    /// Signs the request for a recovery that supersedes the ledger's epoch, `records`, the replicas of
    /// `inspection`, and whatever a witness has shown. It writes nothing.
    ///
    /// The replicas `absent_indexes` take no part. If no state is known, the request is for another genesis.
    pub async fn sign_recovery(
        &self,
        owner_keys: [&SigningKey; OWNER_THRESHOLD],
        records: &OwnerRecords,
        inspection: &ReplicaInspection,
        absent_indexes: &[u8],
    ) -> Result<LinkRequest> {
        let head = self.read_head().await?;
        let requests = Vec::from_iter(head.links.pending.iter().chain(&records.request));
        let recorded = read_log_state(self.get_ledger()).await?;
        let (anchor, held_chain) = (head.trust.to_anchor()?, head.trust.task.to_chain());
        let known_states: Vec<_> = (requests
            .iter()
            .filter_map(|request| find_base_state(request)))
        .chain(recorded.as_ref().map(|record| &record.value))
        .chain(&records.states)
        .filter_map(|certified| VerifiedState::verify(&anchor, certified).ok())
        .collect();
        // A fork must lose no known outcome and no roster change. A replica accepts no earlier state than its own.
        let replica_outcomes =
            (inspection.list_records()).filter_map(|(_, one)| one.last_outcome.as_ref());
        let outcomes = Vec::from_iter(replica_outcomes.chain(head.last_certificate()));
        let is_lossless = |state: &&VerifiedState| {
            let links = state.chain().links();
            let is_kept = |held: &SignedLink| {
                held.link.proposal.kind != LinkKind::RosterChange
                    || links.iter().any(|signed| signed.link == held.link)
            };
            held_chain.links().iter().all(is_kept)
                && (head.trust.task.with_chain(state.chain()))
                    .is_ok_and(|task| outcomes.iter().all(|outcome| outcome.belongs_to(&task)))
        };
        let preferred =
            (known_states.iter().filter(is_lossless)).chain(inspection.find_latest_state());
        let base_state = select_latest(preferred).or(select_latest(known_states.iter()));

        let witness = head.merge_witnesses().unwrap_or_default();
        let created_heads = self.read_created_heads().await?;
        let mut witnesses = Vec::from_iter(created_heads.iter().filter_map(Head::merge_witnesses));
        witnesses.push(witness.clone());
        let states = (known_states.iter())
            .chain((inspection.list_records()).filter_map(|(_, records)| records.state.as_ref()));
        let chains = Vec::from_iter(
            (witnesses.iter().map(|witness| &witness.epochs))
                .chain([&held_chain, &records.chain])
                .filter_map(|chain| head.trust.with_epochs(chain).ok())
                .chain(states.filter_map(|state| state.to_trust(&head.trust).ok())),
        );
        let base = (base_state.map(|state| {
            let trust = state.to_trust(&head.trust).map_err(StateError::from)?;
            Ok::<_, AdminError>((state, extend_base(&trust, &chains, owner_keys)?))
        }))
        .transpose()?;
        let known_count = (chains.iter().map(|trust| trust.task.recovery_count()))
            .chain(
                requests
                    .iter()
                    .map(|request| request.to_proposal().recovery_count),
            )
            .chain(witnesses.iter().map(count_witnessed_recoveries))
            .fold(head.trust.task.recovery_count(), u32::max);
        let absent_indexes = Vec::from_iter(BTreeSet::from_iter(absent_indexes.iter().copied()));
        let latest = base.as_ref().map_or(&*head.trust, |(_, trust)| trust);
        let replica_set = latest.task.replica_set();
        if absent_indexes.len() > base_state.map_or(0, |_| replica_set.spare_count())
            || absent_indexes.last() >= Some(&replica_set.replica_count())
        {
            return Err(AdminError::InvalidAbsentIndexes {
                spare_count: replica_set.spare_count(),
                replica_count: replica_set.replica_count(),
            });
        }
        let base = match base {
            Some((state, trust)) => RecoveryBase::State {
                certified: Box::new(state.certified().clone()),
                extension: BaseExtension {
                    links: trust.task.links()[state.chain().links().len()..].to_vec(),
                    policy: (trust.task.policy())
                        .filter(|&signed| Some(signed) != state.chain().policy())
                        .map(|signed| Box::new(signed.clone())),
                },
                absent_indexes,
                nonce: *generate_secret(),
            },
            None => {
                let mut base = plan_genesis(&head, &requests, &witness)?;
                if let RecoveryBase::Genesis { genesis, .. } = &mut base {
                    genesis.nonce = *generate_secret();
                }
                base
            }
        };
        check_chain_size(&base.list_links(), ChainReserve::Use)?;
        let recovery_count = known_count.saturating_add(1);
        let owners = index_owner_keys(&base.to_proposal(recovery_count).roster, owner_keys)?;
        Ok(LinkRequest::sign_recovery(base, recovery_count, owners))
    }
}

/// Returns `base` with the roster changes and the policy that only the verified `chains` have.
fn extend_base(
    base: &Trust,
    chains: &[Trust],
    owner_keys: [&SigningKey; OWNER_THRESHOLD],
) -> Result<Trust> {
    let list_extensions = |trust: &Trust| {
        let links = trust.task.links();
        Vec::from_iter(chains.iter().filter(|other| {
            let other_links = other.task.links().iter().map(|signed| &signed.link);
            (other_links.take(links.len())).eq(links.iter().map(|signed| &signed.link))
        }))
    };
    // Devices refuse a chain that omits a roster change. Any other link may be that of a recovered copy.
    let links = (list_extensions(base).into_iter())
        .filter_map(|other| {
            let mut kinds = other.task.links().iter().map(|one| &one.link.proposal.kind);
            let index = kinds.rposition(|kind| *kind == LinkKind::RosterChange)?;
            Some(&other.task.links()[..=index])
        })
        .chain([base.task.links()])
        .max_by_key(|links| links.len())
        .unwrap_or_default();
    let chain = (chains.iter().chain([base]))
        .fold(EpochChain::from_links(links.to_vec()), |chain, other| {
            chain.keep_later_policy(&other.task.to_chain())
        });
    let trust = base.with_epochs(&chain)?;
    // A policy under a later recovery, whose link is dropped, is signed again.
    let dropped_policy = (list_extensions(&trust).into_iter())
        .filter(|other| other.policy_version() > trust.policy_version())
        .filter(|other| (other.task.policy()).is_some_and(|signed| signed.verify(links).is_err()))
        .max_by_key(|other| other.policy_version())
        .and_then(Trust::policy);
    let Some(later) = dropped_policy else {
        return Ok(trust);
    };
    let signed = sign_policy(&trust, owner_keys, |policy| {
        let link_digest = std::mem::replace(policy, later.clone()).link_digest;
        policy.link_digest = link_digest;
    })?;
    Ok(base.with_epochs(&chain.with_policy(Some(signed)))?)
}

fn find_base_state(request: &LinkRequest) -> Option<&CertifiedState> {
    match request {
        LinkRequest::Recovery {
            base: RecoveryBase::State { certified, .. },
            ..
        } => Some(certified),
        _ => None,
    }
}

/// Returns the highest `recovery_count` that a link or a round number in `witness` shows.
fn count_witnessed_recoveries(witness: &Witness) -> u32 {
    let last_round = witness.find_last_round().map_or(0, |round| round.0);
    let round_count = last_round.saturating_sub(1) / ROUNDS_PER_RECOVERY;
    let link_counts =
        (witness.epochs.links().iter()).map(|signed| signed.link.proposal.recovery_count);
    link_counts.fold(round_count.try_into().unwrap_or(u32::MAX), u32::max)
}

/// Returns the base of an earlier attempt at the genesis. If none is known, it continues the latest epoch and
/// outcome of an earlier release that `head` or `witness` has.
fn plan_genesis(head: &Head, requests: &[&LinkRequest], witness: &Witness) -> Result<RecoveryBase> {
    let attempt = requests.iter().find_map(|request| match request {
        LinkRequest::Recovery {
            base: base @ RecoveryBase::Genesis { .. },
            ..
        } => Some(base.clone()),
        _ => None,
    });
    if let Some(base) = attempt {
        return Ok(base);
    }
    let chains = [witness.epochs.clone(), head.trust.task.to_chain()];
    let epochs = (chains.iter().map(|chain| chain.legacy_epochs()))
        .max_by_key(|epochs| epochs.last().map(|signed| signed.epoch.recovery_count));
    let chain = EpochChain::from_legacy_epochs(epochs.unwrap_or_default().to_vec());
    let trust: Trust = head.trust.with_epochs(&chain)?;
    if trust.task.version() == Version::V3 {
        return Ok(RecoveryBase::for_new_task(&trust)?);
    }
    let last_outcome = (witness.outcome.iter().chain(head.last_certificate()))
        .filter(|certificate| certificate.verify(&trust.task).is_ok())
        .max_by_key(|certificate| certificate.statement.round());
    let next_round = last_outcome.map(|last| last.statement.round().next());
    let first_round = trust.task.parameters().first_round;
    let first_round = next_round.map_or(first_round, |round| round.max(first_round));
    Ok(RecoveryBase::for_migration(
        &trust,
        last_outcome.cloned(),
        first_round,
    )?)
}
