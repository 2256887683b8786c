//! A task's epochs, and the chain document from which a device derives them.
//!
//! An epoch is the rounds from one recovery to the next. The trust file's task is epoch 0. The
//! genesis of a task that an earlier release ran also begins one.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::chain::{check_replacement, count_common_links};
use crate::codec::decode_or_convert;
use crate::legacy::{self, MAX_EPOCH_COUNT, SignedEpoch};
use crate::shared_chain::SharedChain;
use crate::{
    Boundary, ChainError, DecodeError, Digest, Document, Hashable, Link, LinkChain, LinkKind,
    OWNER_THRESHOLD, Outcome, PolicyError, RoundNumber, SignedLink, SignedPolicy, Task,
    TaskDefinition, TaskId, Trust, Version,
};

/// The start of an epoch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Epoch {
    /// The digest of the link that began it, or of an earlier release's [`legacy::Epoch`].
    pub digest: Digest,
    /// The first round whose outcome the owners did not have.
    pub gap_start: RoundNumber,
    /// The epoch's first round, which ends the gap.
    pub first_round: RoundNumber,
    /// The digest of the last outcome that the owners had, or zero.
    pub last_outcome_digest: Digest,
    /// The replicas that took no part.
    pub absent_indexes: Vec<u8>,
    /// What began it.
    pub kind: EpochKind,
}

/// The events that begin an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EpochKind {
    /// A recovery under an earlier release.
    LegacyRecovery,
    /// A genesis that continues an earlier release's rounds, or that repeats a failed attempt.
    Genesis,
    /// A recovery of the log.
    Recovery,
}

impl Epoch {
    /// Returns the epoch that the genesis or recovery `link` begins for the task of `boundary`.
    pub(crate) fn from_boundary(link: &Link, boundary: &Boundary) -> Self {
        Self {
            digest: link.digest(),
            gap_start: boundary.gap_start,
            first_round: boundary.first_round,
            last_outcome_digest: boundary.last_outcome_digest,
            absent_indexes: link.proposal.absent_indexes().to_vec(),
            kind: match link.proposal.kind {
                LinkKind::Genesis(_) => EpochKind::Genesis,
                _ => EpochKind::Recovery,
            },
        }
    }

    /// The rounds in which an existing certificate stands, and every other round counts as aborted.
    pub fn gap(&self) -> Range<RoundNumber> {
        self.gap_start..self.first_round
    }

    /// Whether `outcome` is the last that was known when the epoch began.
    pub fn follows_outcome(&self, outcome: &Outcome) -> bool {
        outcome.round() < self.gap_start && outcome.digest() == self.last_outcome_digest
    }

    /// Returns the `previous_digest` of the epoch's first outcome.
    pub fn get_previous_digest(&self) -> Digest {
        match self.kind {
            EpochKind::LegacyRecovery => self.digest,
            EpochKind::Genesis | EpochKind::Recovery => self.last_outcome_digest,
        }
    }
}

/// What leads from a trust file to the current task: links, or an earlier release's epochs. It is
/// unverified until [`Trust::with_epochs`] accepts it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EpochChain(ChainContent);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum ChainContent {
    /// Before the genesis. The empty chain has this form.
    LegacyEpochs(Vec<SignedEpoch>),
    /// The genesis, and the links after it.
    Links(Vec<SignedLink>),
    /// Those links, once the owners have set a policy.
    LinksWithPolicy(Vec<SignedLink>, Box<SignedPolicy>),
}

impl Default for EpochChain {
    fn default() -> Self {
        Self::from_legacy_epochs(Vec::new())
    }
}

impl Document for EpochChain {
    const NAME: &'static str = "epoch chain";
    const MAGIC: [u8; 4] = *b"1SEC";
    const VERSION: u8 = 3;

    fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        decode_or_convert(bytes, Self::from_legacy_epochs)
    }
}

/// Orders the chains of one task: a chain that may replace another does not rank lower.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ChainRank {
    has_genesis: bool,
    recovery_count: u64,
    link_count: usize,
    policy_rank: Option<(usize, u64)>,
}

impl EpochChain {
    /// Wraps the links of a certified state.
    pub fn from_links(links: Vec<SignedLink>) -> Self {
        match links.is_empty() {
            true => Self::default(),
            false => Self(ChainContent::Links(links)),
        }
    }

    /// Wraps the chain of an earlier release.
    pub fn from_legacy_epochs(epochs: Vec<SignedEpoch>) -> Self {
        Self(ChainContent::LegacyEpochs(epochs))
    }

    /// The links, from the genesis.
    pub fn links(&self) -> &[SignedLink] {
        match &self.0 {
            ChainContent::LegacyEpochs(_) => &[],
            ChainContent::Links(links) | ChainContent::LinksWithPolicy(links, _) => links,
        }
    }

    /// The policy, if the owners have set one.
    pub fn policy(&self) -> Option<&SignedPolicy> {
        match &self.0 {
            ChainContent::LinksWithPolicy(_, policy) => Some(policy),
            ChainContent::LegacyEpochs(_) | ChainContent::Links(_) => None,
        }
    }

    /// Returns the same links with `policy`. A chain without links is unchanged.
    #[must_use]
    pub fn with_policy(self, policy: Option<SignedPolicy>) -> Self {
        match (self.links().to_vec(), policy) {
            (links, _) if links.is_empty() => self,
            (links, None) => Self(ChainContent::Links(links)),
            (links, Some(policy)) => Self(ChainContent::LinksWithPolicy(links, Box::new(policy))),
        }
    }

    /// Returns this chain with the policy of `held`, if that names one of its links and is not earlier than
    /// its own. Both chains must be verified.
    #[must_use]
    pub fn keep_later_policy(self, held: &Self) -> Self {
        let held_rank = held.policy().and_then(|signed| signed.rank(self.links()));
        match held_rank.is_some() && held_rank >= self.rank_policy() {
            true => self.with_policy(held.policy().cloned()),
            false => self,
        }
    }

    fn rank_policy(&self) -> Option<(usize, u64)> {
        self.policy()?.rank(self.links())
    }

    /// The epochs of an earlier release, which a genesis contains.
    pub fn legacy_epochs(&self) -> &[SignedEpoch] {
        match (
            &self.0,
            self.links().first().map(|first| &first.link.proposal.kind),
        ) {
            (ChainContent::LegacyEpochs(epochs), _) => epochs,
            (_, Some(LinkKind::Genesis(genesis))) => &genesis.earlier_epochs,
            _ => &[],
        }
    }

    /// Whether the chain has no link and no epoch.
    pub fn is_empty(&self) -> bool {
        self.links().is_empty() && self.legacy_epochs().is_empty()
    }

    /// Returns the chain's position among those of its task.
    pub fn rank(&self) -> ChainRank {
        ChainRank {
            link_count: self.links().len(),
            policy_rank: self.rank_policy(),
            ..self.epoch_rank()
        }
    }

    /// Like [`Self::rank`], but neither a roster change nor a policy raises it.
    pub fn epoch_rank(&self) -> ChainRank {
        let last = self.links().last();
        ChainRank {
            has_genesis: last.is_some(),
            recovery_count: last.map_or_else(
                || legacy::get_recovery_count(self.legacy_epochs()),
                |last| last.link.proposal.recovery_count.into(),
            ),
            link_count: 0,
            policy_rank: None,
        }
    }

    /// Returns the first round of the last epoch of the deployment's first task, unless the chain is empty.
    pub fn find_first_round(&self) -> Option<RoundNumber> {
        let genesis = self.links().first();
        let deployment_id = genesis.map(|signed| signed.link.proposal.roster.deployment_id);
        self.find_first_round_of(TaskId(deployment_id.unwrap_or_default()))
    }

    /// Like [`Self::find_first_round`], for any task of the deployment.
    pub fn find_first_round_of(&self, task_id: TaskId) -> Option<RoundNumber> {
        let mut links = self.links().iter().map(|signed| &signed.link);
        match links.rfind(|link| link.proposal.kind != LinkKind::RosterChange) {
            Some(link) => {
                let new_boundary = Boundary::for_new_task(task_id, link.proposal.recovery_count);
                Some(
                    link.find_boundary(task_id)
                        .unwrap_or(&new_boundary)
                        .first_round,
                )
            }
            None => Some(self.legacy_epochs().last()?.epoch.parameters.first_round),
        }
    }

    /// Checks that `offered` equals this chain, extends it, or has a higher `recovery_count` and all its
    /// roster changes. A chain with a genesis replaces every chain without one. Both must be verified.
    pub fn check_successor(&self, offered: &Self) -> Result<(), EpochError> {
        let (held_links, offered_links) = (self.links(), offered.links());
        if held_links.is_empty() && offered_links.is_empty() {
            return legacy::check_successor(self.legacy_epochs(), offered.legacy_epochs());
        }
        check_replacement(held_links, offered_links).map_err(|error| match error {
            ChainError::Truncated => EpochError::Outdated {
                offered: offered_links.len() as u64,
                known: held_links.len() as u64,
            },
            ChainError::OmitsRosterChange => EpochError::OmitsRosterChange,
            _ => EpochError::Forked,
        })
    }

    /// Like [`Self::check_successor`], but `offered` may omit a roster change that an aggregator may have withheld
    /// from the owners: the last link, if no policy names it. Some roster of the fork must then lack every key and
    /// measurement that the change removed.
    ///
    /// One change keeps a quorum of replicas, so the removed ones cannot have signed the recovery by themselves.
    /// Devices apply this rule, and so do the servers that take a policy from any client.
    pub fn check_device_successor(&self, offered: &Self) -> Result<(), EpochError> {
        let result = self.check_successor(offered);
        let (Err(EpochError::OmitsRosterChange), [earlier @ .., last]) = (&result, self.links())
        else {
            return result;
        };
        let fork = &offered.links()[count_common_links(earlier, offered.links())..];
        let repeats_removals = earlier.last().is_some_and(|previous| {
            let [previous, next] = [previous, last].map(|signed| &signed.link.proposal.roster);
            (fork.iter())
                .any(|signed| !signed.link.proposal.roster.restores_removal(previous, next))
        });
        let has_policy = (self.rank_policy()).is_some_and(|(index, _)| index == earlier.len());
        match repeats_removals && !has_policy && check_replacement(earlier, offered.links()).is_ok()
        {
            true => Ok(()),
            false => result,
        }
    }
}

impl Task {
    /// Returns this task at the end of `chain`. The result may be older than `self`.
    pub fn with_chain(&self, chain: &LinkChain) -> Result<Self, EpochError> {
        Ok(self.pass_versions_to(self.link_original_task(chain)?))
    }

    fn link_original_task(&self, chain: &LinkChain) -> Result<Self, EpochError> {
        let (mut task, links) = (self.to_file_task(), chain.links());
        if let Some(definition) = self.definition() {
            return task.with_chain(chain)?.derive_task(definition);
        }
        let Some(first) = links.first() else {
            return Ok(task);
        };
        let LinkKind::Genesis(genesis) = &first.link.proposal.kind else {
            return Err(EpochError::OtherTask);
        };
        let anchor = chain.anchor();
        if task.version() == Version::V1
            || anchor.deployment_id != task.id().0
            || anchor.authorities.voting_keys != task.voting_keys()
            || genesis.tasks.first().map(|first| first.spec_digest) != Some(task.spec_digest())
        {
            return Err(EpochError::OtherTask);
        }
        task = legacy::verify_epochs(
            &genesis.earlier_epochs,
            &task,
            &anchor.authorities.owner_keys,
        )?;
        let (shared_chain, mut link_count) = (SharedChain::from_links(links), 0);
        for epoch_links in
            links.chunk_by(|_, next| next.link.proposal.kind == LinkKind::RosterChange)
        {
            if (epoch_links.iter()).any(|signed| signed.link.find_boundary(task.id()).is_none()) {
                return Err(EpochError::OtherTask);
            }
            link_count += epoch_links.len();
            task = task.append_links(
                task.describe_epoch(&epoch_links[0].link)?,
                shared_chain.to_prefix(link_count),
            );
        }
        Ok(task.with_policy(chain.policy()))
    }

    /// Returns the epoch that the genesis or recovery `link` begins after this task's, if it begins one.
    fn describe_epoch(&self, link: &Link) -> Result<Option<Epoch>, EpochError> {
        let boundary = link.find_boundary(self.id()).ok_or(EpochError::OtherTask)?;
        let is_new_task = self.version() == Version::V3 && self.links().is_empty();
        // A new task has no earlier outcome, and no epoch takes the rounds of its predecessor.
        if boundary.first_round < self.parameters().first_round
            || (is_new_task
                && (boundary.gap_start, boundary.last_outcome_digest)
                    != (RoundNumber::FIRST, Digest::default()))
        {
            return Err(EpochError::OutOfRange(self.epoch_number() + 1));
        }
        Ok((!is_new_task || !boundary.gap().is_empty())
            .then(|| Epoch::from_boundary(link, boundary)))
    }
}

impl Trust {
    /// Verifies `chain` from the trust file, and returns this trust with the chain's last epoch as `task`.
    ///
    /// The result may be older than `self`. A device calls [`Self::advance_to`] instead.
    pub fn with_epochs(&self, chain: &EpochChain) -> Result<Self, EpochError> {
        if !chain.links().is_empty() || chain.policy().is_some() {
            let anchor = self.to_anchor().map_err(|_| EpochError::OtherTask)?;
            let links = LinkChain::new(anchor).verify_replacement(chain.links())?;
            return self.with_chain(&links.with_policy(chain.policy())?);
        }
        let file_task = self.task.to_file_task();
        let task = legacy::verify_epochs(chain.legacy_epochs(), &file_task, &self.owner_keys)?;
        let task = (self.task.definition())
            .map_or(Ok(task.clone()), |definition| task.derive_task(definition))?;
        Ok(Self {
            task: self.task.pass_versions_to(task),
            ..self.clone()
        })
    }

    /// Returns the trust of the created task `definition`, under this trust's chain. It has that task's
    /// trainers and no schema.
    ///
    /// It verifies only rounds that have the definition's spec. Only the id of version 1 binds the
    /// trainers, so a device calls [`Self::for_versions`].
    pub fn for_task(&self, definition: &TaskDefinition) -> Result<Self, EpochError> {
        let first_task = match self.task.definition() {
            None => self.task.clone(),
            Some(_) => {
                let task = self.task.to_file_task();
                Self {
                    task,
                    ..self.clone()
                }
                .with_epochs(&self.task.to_chain())?
                .task
            }
        };
        let trainer_keys = definition.spec.trainer_keys.clone();
        Ok(Self {
            task: first_task.derive_task(definition)?,
            has_models: Some(!trainer_keys.is_empty()),
            trainer_keys,
            schema: None,
            ..self.clone()
        })
    }

    /// Like [`Self::with_epochs`], for links that are already verified.
    ///
    /// The link of `genesis_digest` counts as a held chain: only one that the owners have recovered replaces it.
    pub fn with_chain(&self, chain: &LinkChain) -> Result<Self, EpochError> {
        if self.to_anchor().as_ref() != Ok(chain.anchor()) {
            return Err(EpochError::OtherTask);
        }
        if let (Some(pinned_digest), Some(genesis), Some(last)) = (
            self.genesis_digest,
            chain.links().first(),
            chain.links().last(),
        ) && genesis.link.digest() != pinned_digest
            && last.link.proposal.recovery_count == 0
        {
            return Err(match pinned_digest {
                Self::UNPINNED_DIGEST => EpochError::GenesisUnpinned,
                _ => EpochError::OtherGenesis,
            });
        }
        Ok(Self {
            task: self.task.with_chain(chain)?,
            ..self.clone()
        })
    }

    /// Like [`Self::with_epochs`], but never goes back: see [`EpochChain::check_device_successor`] and
    /// [`EpochChain::keep_later_policy`].
    pub fn advance_to(&self, chain: &EpochChain) -> Result<Self, EpochError> {
        let offered = self.with_epochs(chain)?;
        let held = self.task.to_chain();
        held.check_device_successor(chain)?;
        let task = offered
            .task
            .with_policy(chain.clone().keep_later_policy(&held).policy());
        Ok(Self { task, ..offered })
    }
}

/// Why a chain was rejected.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum EpochError {
    #[error(transparent)]
    InvalidLink(#[from] ChainError),
    #[error(transparent)]
    InvalidPolicy(#[from] PolicyError),
    #[error("the chain is not that of the trust file's task")]
    OtherTask,
    #[error(
        "the chain's genesis is not the trust file's genesis_digest, so the service is a second installation; its operator must stop it, or run `onesum recover --force`"
    )]
    OtherGenesis,
    #[error(
        "the trust file's genesis_digest is zero, so it cannot tell the service from a second installation; use the file that `onesum pin-genesis` writes"
    )]
    GenesisUnpinned,
    #[error("the chain has {0} epochs of an earlier release; the limit is {MAX_EPOCH_COUNT}")]
    TooLong(usize),
    #[error("epoch {0} does not follow the preceding epoch of the trust file's task")]
    BrokenLink(u64),
    #[error("epoch {0} is not signed by {OWNER_THRESHOLD} of the trust file's owner_keys")]
    Unauthorized(u64),
    #[error(
        "recovery_count, first_round, gap_start or absent_replica of epoch {0} is out of range"
    )]
    OutOfRange(u64),
    #[error("epoch {0} changes a task parameter other than first_round")]
    ChangedParameters(u64),
    #[error("the chain has {offered} links, but {known} are already known")]
    Outdated { offered: u64, known: u64 },
    #[error("the chain lacks a link that is already known, and has no higher recovery_count")]
    Forked,
    #[error("the chain omits a roster change that is already known")]
    OmitsRosterChange,
    #[error(
        "a reshape of the first task cannot weaken the {0} that the trust file pins; create another task"
    )]
    WeakerFirstTask(&'static str),
}

impl EpochError {
    /// Whether the chain is authentic, but may not replace the known one.
    pub fn is_superseded(&self) -> bool {
        matches!(
            self,
            Self::Outdated { .. } | Self::Forked | Self::OmitsRosterChange
        )
    }
}
