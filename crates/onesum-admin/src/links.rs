//! The owners' requests for a link or a policy, and the wait until the replicas have created it.

use std::sync::Arc;
use std::time::Duration;

use onesum_protocol::{
    MAX_DELEGATE_BYTES, OWNER_THRESHOLD, Policy, Roster, SignedPolicy, SigningKey, Trust, Vote,
};
use onesum_quorum::{LinkRequest, VerifiedState};
use onesum_state::StateError;
use onesum_state::ledger::{Head, run_transaction};
use onesum_state::recovery::{complete_pending_link, record_log_state};
use onesum_state::retry::RETRY_INTERVAL;
use tokio::time::{Instant, sleep};

use crate::chain_size::{ChainReserve, check_chain_size};
use crate::error::{AdminError, Result};
use crate::{Admin, VerifiedLedger};

/// Outlasts the restart of a replica.
const LINK_TIMEOUT: Duration = Duration::from_secs(60);

impl Admin {
    /// Has the replicas create the ledger's pending link, if it has one, and returns the trust with the
    /// ledger's chain. Each host that takes part must have permitted the link. It retries for a minute.
    pub async fn complete_link(&self) -> Result<Trust> {
        let (trust, deadline) = (self.open_trust(), Instant::now() + LINK_TIMEOUT);
        loop {
            let head = Head::read_required(self.get_ledger(), &trust).await?;
            if head.links.pending.is_none() {
                return Ok(Trust::clone(&head.trust));
            }
            let quorum = (self.dependencies.quorum).with_trust(Trust::clone(&head.trust));
            match complete_pending_link(self.get_ledger(), &trust, &quorum, &head).await {
                Ok(()) if Instant::now() >= deadline => return Err(StateError::LinkPending.into()),
                Ok(()) => {}
                Err(StateError::Quorum(_)) if Instant::now() < deadline => {
                    sleep(RETRY_INTERVAL).await
                }
                Err(error) => return Err(error.into()),
            }
        }
    }
}

impl VerifiedLedger<'_> {
    /// Signs the change to the roster that `edit` makes of the current one, unless the two are equal.
    /// The hosts must permit the request's proposal.
    pub async fn sign_roster_change(
        &self,
        owner_keys: [&SigningKey; OWNER_THRESHOLD],
        edit: impl FnOnce(&mut Roster),
    ) -> Result<Option<LinkRequest>> {
        let (marks, state) = (&self.marks, self.marks.quorum.fetch_state().await?);
        record_log_state(&*marks.ledger, &marks.trust, &marks.quorum).await?;
        sign_roster_change(&state, owner_keys, ChainReserve::Keep, edit)
    }

    /// Fails if the chain has no room for [`Self::sign_roster_change`].
    pub async fn require_chain_room(&self) -> Result<()> {
        let state = self.marks.quorum.fetch_state().await?;
        check_chain_size(state.chain().links(), ChainReserve::Keep)
    }

    /// Has the replicas decide the policy that `edit` makes of the current one, and records it in the ledger.
    /// It changes nothing if the current owners have signed the same policy.
    pub async fn change_policy(
        &self,
        owner_keys: [&SigningKey; OWNER_THRESHOLD],
        edit: impl FnOnce(&mut Policy),
    ) -> Result<Trust> {
        let (marks, mut state) = (&self.marks, self.marks.quorum.fetch_state().await?);
        let trust = state
            .to_trust(marks.trust.file())
            .map_err(StateError::from)?;

        let signed = sign_policy(&trust, owner_keys, edit)?;
        let renumbered = Policy {
            version: trust.policy_version(),
            ..signed.policy.clone()
        };
        if trust.policy() != Some(&renumbered) {
            state = marks.quorum.set_policy(&signed).await?;
        }
        record_log_state(&*marks.ledger, &marks.trust, &marks.quorum).await?;
        Ok(state.to_trust(&trust).map_err(StateError::from)?)
    }

    /// Makes the roster change `request` the pending link, in place of any other. The leading aggregator
    /// and [`Admin::complete_link`] then complete it, and no round pauses.
    pub async fn begin_roster_change(&self, request: &LinkRequest) -> Result<()> {
        let plan_request = |head: Arc<Head>| async move {
            if head.links.pending.as_ref() == Some(request) || request.is_in_chain(&head.trust) {
                return Ok(None);
            }
            if Some(request.to_proposal().previous_digest) != head.trust.task.link_digest() {
                return Err(AdminError::OutdatedRequest);
            }
            Ok(Some(head.build_link_request(request)))
        };
        (run_transaction(&*self.marks.ledger, &self.marks.trust, plan_request).await).map(drop)
    }
}

/// Signs the change to the roster that `edit` makes of that of `state`, unless the two are equal.
pub fn sign_roster_change(
    state: &VerifiedState,
    owner_keys: [&SigningKey; OWNER_THRESHOLD],
    reserve: ChainReserve,
    edit: impl FnOnce(&mut Roster),
) -> Result<Option<LinkRequest>> {
    let (links, state) = (state.chain().links(), state.state());
    let mut roster = state.roster.clone();
    edit(&mut roster);
    if roster == state.roster {
        return Ok(None);
    }
    roster.validate().map_err(AdminError::InvalidRoster)?;
    check_chain_size(links, reserve)?;
    let owners = index_owner_keys(&state.roster, owner_keys)?;
    Ok(Some(LinkRequest::sign_roster_change(state, roster, owners)))
}

/// Signs the next policy of `trust`, after `edit`.
pub fn sign_policy(
    trust: &Trust,
    owner_keys: [&SigningKey; OWNER_THRESHOLD],
    edit: impl FnOnce(&mut Policy),
) -> Result<SignedPolicy> {
    let mut policy = trust.draft_policy();
    let measure_delegates =
        |policy: &Policy| borsh::object_length(&policy.delegates).unwrap_or(usize::MAX);
    let max_size = measure_delegates(&policy).max(MAX_DELEGATE_BYTES);
    edit(&mut policy);
    if measure_delegates(&policy) > max_size {
        return Err(AdminError::TooManyDelegates);
    }
    policy.shrink_to_limit();
    let owners = index_owner_keys(
        trust.task.roster().ok_or(StateError::LinkPending)?,
        owner_keys,
    )?;
    let owner_votes = owners
        .map(|(index, key)| Vote::sign(&policy, index, key))
        .into();
    Ok(SignedPolicy {
        policy,
        owner_votes,
    })
}

/// Pairs each key with its index among the owner keys of `roster`.
pub(crate) fn index_owner_keys<'a>(
    roster: &Roster,
    owner_keys: [&'a SigningKey; OWNER_THRESHOLD],
) -> Result<[(u8, &'a SigningKey); OWNER_THRESHOLD]> {
    let mut owners = owner_keys.map(|key| (0, key));
    for (index, key) in &mut owners {
        let mut known = (0..).zip(&roster.authorities.owner_keys);
        (*index, _) = (known.find(|(_, known)| **known == key.public_key()))
            .ok_or(AdminError::UnknownOwnerKey(key.public_key()))?;
    }
    owners.sort_by_key(|&(index, _)| index);
    Ok(owners)
}
