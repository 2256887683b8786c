//! A validated task, with its history: the epochs before it and the links of its chain.

use std::sync::Arc;

use onesum_crypto::{Layout, RoundParameters};
use serde::{Deserialize, Serialize};

use crate::catalogue::TaskVersion;
use crate::legacy::{self, SignedEpoch};
use crate::reshape::{Shape, Versions};
use crate::shared_chain::SharedChain;
use crate::{
    Boundary, Digest, Epoch, EpochChain, EpochError, EpochKind, Hashable, LinkKind,
    MIN_MEMBER_COUNT, PublicKey, ReplicaSet, Roster, RoundNumber, SignedLink, SignedPolicy,
    TaskDefinition, TaskError, TaskId, TaskParameters, TaskSpec, ValueType, Version, v1,
};

/// A task at one epoch, with those before it. Clones share their data. It serializes as the trust file's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "TaskTable", into = "TaskTable")]
pub struct Task(Arc<TaskData>);

#[derive(Clone, Debug, PartialEq, Eq)]
struct TaskData {
    parameters: TaskParameters,
    layout: Layout,
    id: TaskId,
    digest: Digest,
    spec_digest: Digest,
    version: Version,
    /// What began this epoch, unless it is a trust file's.
    epoch: Option<Epoch>,
    /// The verified chain, up to the last link of this epoch.
    chain: SharedChain,
    /// `None` for the task of the trust file.
    creation: Option<Arc<Creation>>,
    /// The preceding epoch. Before the trust file's comes the version 1 task, if `first_round` is above 1.
    predecessor: Option<Task>,
    /// `None` while the task has the trust file's parameters.
    spec: Option<TaskSpec>,
    versions: Arc<Versions>,
    /// This task with its original spec, and then with each of `versions` but the last, which it has itself.
    /// It is empty without a reshape.
    earlier_variants: Arc<[Task]>,
}

/// Where a task that a delegate created comes from.
#[derive(Debug, PartialEq, Eq)]
struct Creation {
    definition: TaskDefinition,
    /// The trust file's task, without any link.
    file_task: Task,
}

impl Task {
    /// Validates `parameters` as a version 3 task that has no genesis yet.
    pub fn new(parameters: TaskParameters) -> Result<Self, TaskError> {
        Self::with_version(parameters, Version::V3)
    }

    pub(crate) fn with_version(
        parameters: TaskParameters,
        version: Version,
    ) -> Result<Self, TaskError> {
        let layout = parameters.validate(version)?;
        let digest = match version {
            Version::V1 => v1::hash_task(&parameters),
            Version::V2 => legacy::Parameters::from(&parameters).digest(),
            Version::V3 => parameters.digest(),
        };
        let predecessor = (parameters.first_round.previous()).map(|_| v1::build_task(&parameters));
        Ok(Self(Arc::new(TaskData {
            id: TaskId(digest),
            digest,
            spec_digest: parameters.hash_spec(&layout),
            predecessor: predecessor.transpose()?,
            epoch: None,
            chain: SharedChain::default(),
            creation: None,
            spec: None,
            versions: Arc::default(),
            earlier_variants: Arc::default(),
            parameters,
            layout,
            version,
        })))
    }

    /// Returns the task of the verified `signed` epoch of an earlier release.
    pub(crate) fn append_legacy_epoch(&self, signed: &SignedEpoch) -> Self {
        let epoch = Epoch {
            digest: signed.epoch.digest(),
            gap_start: signed.epoch.gap_start,
            first_round: signed.epoch.parameters.first_round,
            last_outcome_digest: signed.epoch.last_outcome_digest,
            absent_indexes: Vec::from_iter(signed.epoch.absent_replica),
            kind: EpochKind::LegacyRecovery,
        };
        let mut data = self.begin_epoch(epoch);
        data.digest = signed.epoch.digest();
        data.chain = SharedChain::from_legacy_epochs(
            [self.0.chain.legacy_epochs(), std::slice::from_ref(signed)].concat(),
        );
        Self(Arc::new(data))
    }

    /// Returns the task at the end of `links`. They are verified, and those that this task lacks are of
    /// one epoch, which is the new `epoch` if there is one.
    pub(crate) fn append_links(&self, epoch: Option<Epoch>, links: SharedChain) -> Self {
        let mut data =
            epoch.map_or_else(|| TaskData::clone(&self.0), |epoch| self.begin_epoch(epoch));
        (data.version, data.digest) = (Version::V3, self.id().0);
        data.chain = links;
        Self(Arc::new(data))
    }

    /// Returns the created task of `definition`, under the chain of this task of the trust file. Both
    /// share that chain. It must be empty, or have the link under which the task was created.
    ///
    /// # Panics
    /// If this task is itself a created one.
    pub fn derive_task(&self, definition: &TaskDefinition) -> Result<Self, EpochError> {
        assert!(
            self.definition().is_none(),
            "self is the task of the trust file"
        );
        let file_task = self.to_file_task();
        let keys = file_task.parameters();
        let Shape {
            spec,
            parameters,
            layout,
            digest: spec_digest,
        } = (definition.spec)
            .validate(keys.voting_keys.clone(), keys.enrolment_key)
            .map_err(|_| EpochError::OtherTask)?;
        let creation_index =
            (self.links().iter()).position(|signed| signed.link.digest() == definition.link_digest);
        if definition.created_task_count == 0
            || (definition.spec.version == 1 && spec_digest != definition.first_spec_digest)
            || (creation_index.is_none() && !self.links().is_empty())
        {
            return Err(EpochError::OtherTask);
        }
        let id = definition.compute_id();
        let mut task = Self(Arc::new(TaskData {
            parameters,
            layout,
            id,
            digest: id.0,
            spec_digest,
            version: Version::V3,
            epoch: None,
            chain: SharedChain::default(),
            creation: Some(Arc::new(Creation {
                definition: definition.clone(),
                file_task,
            })),
            predecessor: None,
            spec,
            versions: Arc::default(),
            earlier_variants: Arc::default(),
        }));
        for linked in Vec::from_iter(self.iterate_backwards()).into_iter().rev() {
            let links = linked.links();
            let begins_epoch =
                |signed: &SignedLink| signed.link.proposal.kind != LinkKind::RosterChange;
            let Some(link_index) = links.iter().rposition(begins_epoch) else {
                continue;
            };
            // Before its creation the task has had no round, and after its deletion it has no boundary.
            let link = &links[link_index].link;
            let boundary = match Some(link_index) <= creation_index {
                true => Some(Boundary::for_new_task(id, link.proposal.recovery_count)),
                false => (link.find_boundary(id).copied())
                    .or_else(|| find_dropped_boundary(id, &links[creation_index?..=link_index])),
            };
            let mut data = match boundary.filter(|boundary| !boundary.gap().is_empty()) {
                Some(boundary) => task.begin_epoch(Epoch::from_boundary(link, &boundary)),
                None => TaskData::clone(&task.0),
            };
            data.chain = linked.0.chain.clone();
            task = Self(Arc::new(data));
        }
        Ok(task)
    }

    /// Returns this task with the last of `versions`. `self` must have its original spec.
    pub(crate) fn with_versions(&self, versions: Arc<Versions>) -> Self {
        let mut variants = vec![self.clone()];
        // A reshape follows the migration, whose link a version 2 task may not know yet. The rounds of that
        // version are verified with the original spec: see `for_descriptor`.
        variants.extend(versions.shapes.iter().map(|shape| match self.version() {
            Version::V1 => self.clone(),
            Version::V2 | Version::V3 => self.apply_shape(shape),
        }));
        let latest = variants.pop().unwrap_or_else(|| self.clone());
        Self(Arc::new(TaskData {
            versions,
            earlier_variants: variants.into(),
            ..TaskData::clone(&latest.0)
        }))
    }

    /// Returns `task`, which has the original spec, with the versions of `self`.
    pub(crate) fn pass_versions_to(&self, task: Self) -> Self {
        match self.versions() {
            [] => task,
            _ => task.with_versions(self.0.versions.clone()),
        }
    }

    /// Returns this task with its original spec and no version.
    pub(crate) fn to_original_task(&self) -> Self {
        self.0.earlier_variants.first().unwrap_or(self).clone()
    }

    pub(crate) fn with_shape(&self, shape: &Shape) -> Self {
        // The rounds of an earlier release had the trust file's parameters.
        match self.version() {
            Version::V1 | Version::V2 => self.clone(),
            Version::V3 => self.apply_shape(shape),
        }
    }

    fn apply_shape(&self, shape: &Shape) -> Self {
        Self(Arc::new(TaskData {
            parameters: TaskParameters {
                first_round: self.parameters().first_round,
                ..shape.parameters.clone()
            },
            layout: shape.layout,
            spec_digest: shape.digest,
            spec: shape.spec.clone(),
            predecessor: (self.0.predecessor.as_ref()).map(|task| task.with_shape(shape)),
            ..TaskData::clone(&self.0)
        }))
    }

    pub(crate) fn to_shape(&self) -> Shape {
        Shape {
            spec: self.0.spec.clone(),
            parameters: self.parameters().clone(),
            layout: *self.layout(),
            digest: self.spec_digest(),
        }
    }

    /// Lists this task with each spec, oldest first, and the first round that is said to have it.
    pub(crate) fn list_variants(&self) -> impl DoubleEndedIterator<Item = (RoundNumber, &Self)> {
        (0..=self.versions().len()).map(|index| {
            let version = index.checked_sub(1).map(|index| &self.versions()[index]);
            (
                version.map_or(RoundNumber(0), |version| version.first_round),
                self.0.earlier_variants.get(index).unwrap_or(self),
            )
        })
    }

    /// What [`Trust::for_versions`](crate::Trust::for_versions) was given.
    pub fn versions(&self) -> &[TaskVersion] {
        &self.0.versions.listed
    }

    /// The spec that [`Self::parameters`] come from, unless they are the trust file's.
    pub fn spec(&self) -> Option<&TaskSpec> {
        self.0.spec.as_ref()
    }

    /// The definition with which a task that a delegate created was derived. [`Self::spec`] may be later.
    pub fn definition(&self) -> Option<&TaskDefinition> {
        Some(&self.0.creation.as_ref()?.definition)
    }

    /// The id of the trust file's task, which all tasks of its deployment share.
    pub fn deployment_id(&self) -> Digest {
        (self.0.creation.as_ref())
            .map_or(self.id(), |creation| creation.file_task.id())
            .0
    }

    fn begin_epoch(&self, epoch: Epoch) -> TaskData {
        let mut data = TaskData::clone(&self.0);
        data.parameters.first_round = epoch.first_round;
        (data.epoch, data.predecessor) = (Some(epoch), Some(self.clone()));
        data
    }

    /// The protocol version.
    pub fn version(&self) -> Version {
        self.0.version
    }

    /// The task's permanent id. That of the trust file's task is its digest.
    pub fn id(&self) -> TaskId {
        self.0.id
    }

    /// The digest that this epoch's descriptors, receipts and model assignments name. In version 3 it
    /// is the id.
    pub fn digest(&self) -> Digest {
        self.0.digest
    }

    /// Identifies the epoch. A recovery changes it, and a roster change does not.
    pub fn epoch_digest(&self) -> Digest {
        self.epoch().map_or(self.digest(), |epoch| epoch.digest)
    }

    /// The digest of the layout and of the parameters, without their keys and `first_round`.
    pub fn spec_digest(&self) -> Digest {
        self.0.spec_digest
    }

    /// The trust file's parameters, with the epoch's `first_round`. [`Self::roster`] has the current keys.
    /// A version 1 task has the lowest floor, no norm bound and `first_round` 1.
    pub fn parameters(&self) -> &TaskParameters {
        &self.0.parameters
    }

    /// How updates are packed into a version 3 upload.
    pub fn layout(&self) -> &Layout {
        &self.0.layout
    }

    /// Returns the size in bytes of an upload with `seed_count` seeds, which is 4 or 6.
    pub fn compute_upload_size(&self, seed_count: u8) -> usize {
        (self.derive_parameters(seed_count, &[0; 32], &[0; 32])).upload_size()
    }

    pub(crate) fn derive_parameters(
        &self,
        seed_count: u8,
        descriptor_digest: &[u8; 32],
        model_digest: &[u8; 32],
    ) -> RoundParameters {
        let seed_count = ReplicaSet::from_valid_count(seed_count.into()).replica_count();
        RoundParameters::new(
            self.layout(),
            seed_count.into(),
            descriptor_digest,
            model_digest,
        )
        .expect("every replica count is a valid seed_count")
    }

    /// Whether a set of `member_count` members may be released.
    pub fn is_releasable(&self, member_count: u32) -> bool {
        let parameters = self.parameters();
        (parameters.min_member_count..=parameters.max_clients).contains(&member_count)
    }

    /// The verified links, from the genesis to the last of this epoch.
    pub fn links(&self) -> &[SignedLink] {
        self.0.chain.links()
    }

    /// The digest of the last link.
    pub fn link_digest(&self) -> Option<Digest> {
        self.0.chain.link_digest()
    }

    /// The [rank](EpochChain::rank) of [`Self::to_chain`].
    pub fn chain_rank(&self) -> crate::ChainRank {
        self.0.chain.rank()
    }

    /// The policy of the chain. Only the last epoch has it.
    pub fn policy(&self) -> Option<&SignedPolicy> {
        self.0.chain.policy()
    }

    /// Returns this task with the verified `policy`.
    pub(crate) fn with_policy(&self, policy: Option<&SignedPolicy>) -> Self {
        self.pass_versions_to(Self(Arc::new(TaskData {
            chain: self.0.chain.with_policy(policy),
            ..TaskData::clone(&self.to_original_task().0)
        })))
    }

    /// The roster of the last link.
    pub fn roster(&self) -> Option<&Roster> {
        self.links()
            .last()
            .map(|signed| &signed.link.proposal.roster)
    }

    /// The voting keys of the last link, or of the trust file before the genesis.
    pub fn voting_keys(&self) -> &[PublicKey] {
        (self.roster()).map_or(&self.parameters().voting_keys, |roster| {
            &roster.authorities.voting_keys
        })
    }

    /// The number of [`Self::voting_keys`], with its quorum.
    pub fn replica_set(&self) -> ReplicaSet {
        ReplicaSet::from_valid_count(self.voting_keys().len())
    }

    /// The `recovery_count` of the last link, or 0 before the genesis.
    pub fn recovery_count(&self) -> u32 {
        (self.links().last()).map_or(0, |signed| signed.link.proposal.recovery_count)
    }

    pub(crate) fn legacy_recovery_count(&self) -> u64 {
        legacy::get_recovery_count(self.0.chain.legacy_epochs())
    }

    /// Returns the chain that leads from the trust file to this task.
    pub fn to_chain(&self) -> EpochChain {
        self.0.chain.to_chain()
    }

    /// Returns the task that `round` belongs to: the latest whose `first_round` is not above it.
    /// Before the trust file's, that is the version 1 task with the same remaining parameters.
    ///
    /// Its spec is only what [`Self::versions`] claim. A device takes that from [`Self::for_descriptor`].
    pub fn for_round(&self, round: RoundNumber) -> &Self {
        let variant = (self.list_variants()).rfind(|(first_round, _)| *first_round <= round);
        variant.map_or(self, |(_, task)| task).find_epoch(round)
    }

    pub(crate) fn find_epoch(&self, round: RoundNumber) -> &Self {
        let mut tasks = self.iterate_backwards();
        (tasks.find(|task| task.parameters().first_round <= round || task.0.predecessor.is_none()))
            .unwrap_or(self)
    }

    /// Returns epoch 0: the trust file's task, with the links that precede its first recovery.
    pub fn root(&self) -> &Self {
        (self.iterate_backwards().find(|task| task.epoch().is_none())).unwrap_or(self)
    }

    /// Returns the trust file's task without any link.
    pub(crate) fn to_file_task(&self) -> Self {
        if let Some(creation) = &self.0.creation {
            return creation.file_task.clone();
        }
        Self(Arc::new(TaskData {
            chain: SharedChain::default(),
            ..TaskData::clone(&self.to_original_task().root().0)
        }))
    }

    /// What began this epoch, unless it is epoch 0.
    pub fn epoch(&self) -> Option<&Epoch> {
        self.0.epoch.as_ref()
    }

    /// The number of epochs after the trust file's task.
    pub fn epoch_number(&self) -> u64 {
        self.iterate_backwards().filter_map(Self::epoch).count() as u64
    }

    /// Whether `digest` is the [`Self::digest`] or the [`Self::epoch_digest`] of this task or of one before it.
    pub fn descends_from(&self, digest: Digest) -> bool {
        (self.iterate_backwards())
            .any(|task| [task.digest(), task.epoch_digest()].contains(&digest))
    }

    /// Returns the latest epoch whose [gap](Epoch::gap) contains `round`.
    pub fn find_gap(&self, round: RoundNumber) -> Option<&Epoch> {
        (self.iterate_backwards().filter_map(Self::epoch))
            .find(|epoch| epoch.gap().contains(&round))
    }

    /// Returns the first epoch that begins after `round`.
    pub fn find_next_epoch(&self, round: RoundNumber) -> Option<&Epoch> {
        (self.iterate_backwards().filter_map(Self::epoch))
            .take_while(|epoch| epoch.first_round > round)
            .last()
    }

    /// Counts the rounds before `round` that are in no gap.
    pub fn count_rounds_before(&self, mut round: RoundNumber) -> u64 {
        let mut round_count = 0;
        for epoch in self.iterate_backwards().filter_map(Self::epoch) {
            round_count += round.0.saturating_sub(epoch.first_round.0);
            round = round.min(epoch.gap_start);
        }
        round_count + round.0.saturating_sub(1)
    }

    /// Returns the round that is `round_count` before `round`, not counting the rounds in gaps.
    pub fn count_back(&self, mut round: RoundNumber, mut round_count: u64) -> Option<RoundNumber> {
        for epoch in self.iterate_backwards().filter_map(Self::epoch) {
            if round > epoch.gap_start {
                let available_count = round.0.saturating_sub(epoch.first_round.0);
                if round_count <= available_count {
                    break;
                }
                (round, round_count) = (epoch.gap_start, round_count - available_count);
            }
        }
        (round.0.checked_sub(round_count).map(RoundNumber)).filter(|round| round.0 > 0)
    }

    fn iterate_backwards(&self) -> impl Iterator<Item = &Self> {
        std::iter::successors(Some(self), |task| task.0.predecessor.as_ref())
    }
}

/// Returns the boundary of `task_id` at the recovery that ends `links`, if that has dropped the task: it neither
/// continues it, nor has any link deleted it. The task was created under the first of `links`.
///
/// The recovery's state precedes the creation, so every round without a certificate is in a gap. No link covers
/// a later round.
fn find_dropped_boundary(task_id: TaskId, links: &[SignedLink]) -> Option<Boundary> {
    let [creation, later @ .., SignedLink { link: recovery, .. }] = links else {
        return None;
    };
    let created = Boundary::for_new_task(task_id, creation.link.proposal.recovery_count);
    let last = (later.iter()).try_fold(&created, |_, signed| signed.link.find_boundary(task_id))?;
    let is_deleted = (recovery.deleted_tasks.iter()).any(|&(deleted_id, _)| deleted_id == task_id);
    (!is_deleted).then(|| Boundary {
        gap_start: last.first_round,
        last_outcome_digest: last.last_outcome_digest,
        ..Boundary::for_new_task(task_id, recovery.proposal.recovery_count)
    })
}

/// A task as the trust file writes it. Its optional keys show its version.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct TaskTable {
    dimension: u32,
    value_bits: u32,
    max_clients: u32,
    selection_ppm: u32,
    #[serde(skip_serializing_if = "Option::is_none")]
    schema_digest: Option<Digest>,
    enrolment_key: PublicKey,
    voting_keys: Vec<PublicKey>,
    #[serde(skip_serializing_if = "Option::is_none")]
    min_member_count: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    norm_bound: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    first_round: Option<RoundNumber>,
    #[serde(skip_serializing_if = "Option::is_none")]
    value_type: Option<ValueType>,
}

impl TryFrom<TaskTable> for Task {
    type Error = TaskError;

    fn try_from(table: TaskTable) -> Result<Self, TaskError> {
        let version = match (table.min_member_count, table.first_round, table.value_type) {
            (None, None, None) if table.norm_bound.is_none() => Version::V1,
            (Some(_), Some(_), None) => Version::V2,
            (Some(_), Some(_), Some(_)) => Version::V3,
            _ => return Err(TaskError::Incomplete),
        };
        let parameters = TaskParameters {
            dimension: table.dimension,
            value_bits: table.value_bits,
            max_clients: table.max_clients,
            selection_ppm: table.selection_ppm,
            schema_digest: table.schema_digest,
            enrolment_key: table.enrolment_key,
            voting_keys: table.voting_keys,
            norm_bound: table.norm_bound,
            min_member_count: table.min_member_count.unwrap_or(MIN_MEMBER_COUNT),
            first_round: table.first_round.unwrap_or(RoundNumber::FIRST),
            value_type: table.value_type.unwrap_or_default(),
        };
        Self::with_version(parameters, version)
    }
}

impl From<Task> for TaskTable {
    fn from(task: Task) -> Self {
        let task = task.to_file_task();
        let (parameters, has_limits) = (task.parameters(), task.version() != Version::V1);
        Self {
            dimension: parameters.dimension,
            value_bits: parameters.value_bits,
            max_clients: parameters.max_clients,
            selection_ppm: parameters.selection_ppm,
            schema_digest: parameters.schema_digest,
            enrolment_key: parameters.enrolment_key,
            voting_keys: parameters.voting_keys.clone(),
            norm_bound: parameters.norm_bound,
            min_member_count: has_limits.then_some(parameters.min_member_count),
            first_round: has_limits.then_some(parameters.first_round),
            value_type: (task.version() == Version::V3).then_some(parameters.value_type),
        }
    }
}
