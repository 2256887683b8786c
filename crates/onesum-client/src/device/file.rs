//! The one file that holds a device's key, credential, history and witnesses.
//!
//! Every change replaces the whole file by a rename, under an exclusive lock. Readers need no lock.
//! The format is JSON because a truncated copy then fails to parse instead of losing history.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;
use std::{fs, io};

use onesum_protocol::api::{decode_base64, encode_base64};
use onesum_protocol::{
    Credential, Device, Outcome, PublicKey, Receipt, RoundNumber, SigningKey, Task, TaskId, Witness,
};
use onesum_tensors::{Guarantee, Schema};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::binding::{AttemptCounter, Binding, Origin};
use super::generation::Generation;
use super::{
    Attempt, DeviceError, DeviceStore, History, PrivacyBudget, Settlement, TaskView, TrainingToken,
    WitnessStore, WitnessUpdate, Witnesses,
};
use crate::files::{parse_versioned_json, read_file};
use crate::{ClientError, FileError, FileLock, lock_file};

/// Every earlier version is read, since later ones only added fields that have a default, and links in a witness.
const VERSION: u32 = 9;

/// About 350,000 attempts: one in every 180 s round for two years.
const MAX_FILE_BYTES: usize = 256 << 20;

/// A device's state on disk, with mode 0600. Any number of processes may share the file.
///
/// A file that was copied or restored takes only updates that were trained afterwards: see
/// [`Self::begin_training`].
#[derive(Clone, Debug)]
pub struct DeviceFile {
    path: PathBuf,
    device: Device,
    training_token: TrainingToken,
    /// The latest that this value or a clone has saved or locked.
    latest_position: Arc<Mutex<HistoryPosition>>,
}

/// The start of a file's generation and its attempt count. It never falls unless the file is reverted.
type HistoryPosition = (Option<SystemTime>, usize);

impl DeviceFile {
    /// Writes the file of an enrolled device, which may be copied to that device until its first use.
    /// Fails if `path` exists.
    pub fn create(path: impl AsRef<Path>, device: &Device) -> Result<Self, DeviceError> {
        let path = path.as_ref();
        let origin = Origin::new(path).map_err(|cause| FileError::new("write", path, cause))?;
        Contents::new(device.signing_key(), Some(device.credential()))
            .create_file(path, Some(origin))?;
        Self::new(path, device.clone())
    }

    /// Generates a key that never leaves the file, and returns the public key to enrol. Fails if
    /// `path` exists.
    pub fn generate_key(path: impl AsRef<Path>) -> Result<PublicKey, DeviceError> {
        let key = SigningKey::generate();
        Contents::new(&key, None).create_file(path.as_ref(), None)?;
        Ok(key.public_key())
    }

    /// Returns the key in the file at `path`, after [`Self::generate_key`] if there is no such file.
    pub(crate) fn read_or_generate_key(path: &Path) -> Result<SigningKey, DeviceError> {
        match Self::generate_key(path) {
            Err(error) if !path.exists() => Err(error),
            _ => Ok(Contents::read(path)?.decode_key(path)?),
        }
    }

    /// Returns the public key in a file, with or without a credential.
    pub fn read_public_key(path: impl AsRef<Path>) -> Result<PublicKey, DeviceError> {
        let path = path.as_ref();
        Ok(Contents::read(path)?.decode_key(path)?.public_key())
    }

    /// Stores the credential for the file's key, in place of any other. The history is kept, and the
    /// new id joins no round that has an attempt under an earlier one.
    pub fn install_credential(
        path: impl AsRef<Path>,
        credential: Credential,
    ) -> Result<Self, DeviceError> {
        let path = resolve_path(path.as_ref())?;
        let mut file = LockedFile::open(&path, None)?;
        if let Ok(previous) = file.contents.decode_device(&path) {
            file.contents.history.fill_device_ids(previous.id());
        }
        file.contents.credential = Some(encode_base64(&credential));
        let device = file.contents.decode_device(&path)?;
        file.save_contents()?;
        Self::new(&path, device)
    }

    /// Opens the file of an enrolled device.
    pub fn open(path: impl AsRef<Path>) -> Result<Self, DeviceError> {
        let path = path.as_ref();
        Self::new(path, Contents::read(path)?.decode_device(path)?)
    }

    /// The file's canonical path.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Returns the token for an update whose training starts now. Keep it with the update, and pass
    /// it to [`Self::with_training_token`].
    ///
    /// The token changes whenever the file is found to be a copy. From then on, an update with an
    /// older token or with none is [`ClientError::StaleUpdate`].
    pub fn begin_training(&self) -> Result<TrainingToken, ClientError> {
        let mut file = self.lock_contents()?;
        file.save_new_generation()?;
        Ok(file.contents.generation.training_token)
    }

    /// Returns the store with which to submit the update that `training_token` was kept with.
    #[must_use]
    pub fn with_training_token(&self, training_token: TrainingToken) -> Self {
        Self {
            training_token,
            ..self.clone()
        }
    }

    /// Like [`Self::with_training_token`], for an update that another program saved at
    /// `update_path`. It counts as trained at its modification time. Call this before reading it.
    pub fn with_update_file(&self, update_path: &Path) -> Result<Self, ClientError> {
        let mut file = self.lock_contents()?;
        // After the clock is set back, a start in the future would refuse every update.
        if file.contents.generation.started_at > Some(SystemTime::now()) {
            file.start_generation();
        }
        file.save_new_generation()?;
        let generation = file.contents.generation;
        let Some(started_at) = generation.started_at else {
            return Ok(self.with_training_token(generation.training_token));
        };
        let is_newer = is_modified_since(update_path, started_at)
            .map_err(|cause| FileError::new("read", update_path, cause))?;
        Ok(self.with_training_token(match is_newer {
            true => generation.training_token,
            false => TrainingToken::default(),
        }))
    }

    /// From now on, refuses every update without noise, and every round that would exceed `budget`.
    /// The file keeps it, in place of any earlier one. Earlier rounds with noise count too.
    pub fn set_privacy_budget(&self, budget: PrivacyBudget) -> Result<(), ClientError> {
        self.update_privacy_budget(budget.max_zcdp, Some(budget.dishonest_share))
    }

    /// Like [`Self::set_privacy_budget`]. Without `dishonest_share`, it keeps that of the stored budget.
    pub fn update_privacy_budget(
        &self,
        max_zcdp: f64,
        dishonest_share: Option<f64>,
    ) -> Result<(), ClientError> {
        let mut file = self.lock_contents()?;
        let stored = (file.contents.privacy_budget).unwrap_or(PrivacyBudget::new(max_zcdp));
        let budget = PrivacyBudget {
            max_zcdp,
            dishonest_share: dishonest_share.unwrap_or(stored.dishonest_share),
        };
        budget.check_limits()?;
        if file.contents.privacy_budget.replace(budget) != Some(budget) {
            file.save_contents()?;
        }
        Ok(())
    }

    /// Fails if the privacy budget would now refuse an update of `schema` in a new round of `spec`. Ask before
    /// reserving an upload time and training.
    pub fn check_privacy_budget(&self, spec: &Task, schema: &Schema) -> Result<(), ClientError> {
        let round_zcdp = schema.compute_round_zcdp(spec.parameters().min_member_count);
        let contents = self.lock_contents()?.contents;
        if let Some(budget) = contents.privacy_budget {
            budget.admit_round(&contents.history, round_zcdp)?;
        }
        Ok(contents.generation.check_spending(round_zcdp)?)
    }

    /// Lets a file that was copied or restored spend its budget again, although it may lack rounds. Call
    /// it on a decision of the user or the operator, never at every start.
    pub fn renew_privacy_budget(&self) -> Result<(), ClientError> {
        let mut file = self.lock_contents()?;
        if file.contents.generation.is_spending_unknown() {
            file.contents.generation.is_budget_renewed = true;
            file.save_contents()?;
        }
        Ok(())
    }

    /// From now on, keeps the device's rounds in each task at least `round_count` rounds apart: after round 7,
    /// a `round_count` of 10 admits round 17. The file keeps the setting. With 0 or 1, every round is admitted.
    pub fn set_min_separation(&self, round_count: u32) -> Result<(), ClientError> {
        let mut file = self.lock_contents()?;
        let setting = Some(round_count).filter(|&count| count > 1);
        if std::mem::replace(&mut file.contents.min_separation, setting) != setting {
            file.save_contents()?;
        }
        Ok(())
    }

    /// Returns the guarantee of the rounds whose sums may hold an upload of the device, with its budget's
    /// `dishonest_share` or the default one. It is infinite if one had no noise, and in a copy until
    /// [`Self::renew_privacy_budget`].
    pub fn compute_spent_privacy(&self) -> Result<Guarantee, ClientError> {
        let contents = self.lock_contents()?.contents;
        if contents.generation.is_spending_unknown() {
            return Ok(Guarantee {
                zcdp: f64::INFINITY,
            });
        }
        let budget = (contents.privacy_budget).unwrap_or(PrivacyBudget::new(0.0));
        Ok(budget.compute_spent(&contents.history)?)
    }

    fn new(path: &Path, device: Device) -> Result<Self, DeviceError> {
        Ok(Self {
            path: resolve_path(path)?,
            device,
            training_token: TrainingToken::default(),
            latest_position: Arc::default(),
        })
    }

    fn read_contents(&self) -> Result<Contents, ClientError> {
        let contents = Contents::read(&self.path)?;
        self.check_owner(&contents)?;
        Ok(contents)
    }

    fn lock_contents(&self) -> Result<LockedFile<'_>, ClientError> {
        let file = LockedFile::open(&self.path, Some(&self.latest_position))?;
        self.check_owner(&file.contents)?;
        Ok(file)
    }

    fn check_owner(&self, contents: &Contents) -> Result<(), DeviceError> {
        if contents.decode_key(&self.path)?.public_key() != self.device.signing_key().public_key() {
            return Err(DeviceError::Replaced(self.path.clone()));
        }
        Ok(())
    }
}

impl WitnessStore for DeviceFile {
    fn has_witnessed_task_outcome(
        &self,
        task_id: TaskId,
        round: RoundNumber,
    ) -> Result<bool, ClientError> {
        Ok((self.read_contents()?.witnesses).has_witnessed_task_outcome(task_id, round))
    }

    fn has_witnessed_outcome(&self, task: &Task, round: RoundNumber) -> Result<bool, ClientError> {
        Ok(self
            .read_contents()?
            .witnesses
            .has_witnessed_outcome(task, round))
    }

    fn load_witness(&self, task: &Task) -> Result<Witness, ClientError> {
        Ok(self.read_contents()?.witnesses.get_witness(task))
    }

    fn load_task_view(&self, task: &Task) -> Result<TaskView, ClientError> {
        Ok(self.read_contents()?.witnesses.get_task_view(task))
    }

    fn update_witness(&self, task: &Task, update: WitnessUpdate) -> Result<(), ClientError> {
        self.update_witness_with_outcome(task, update, None)
    }

    fn update_witness_with_outcome(
        &self,
        task: &Task,
        update: WitnessUpdate,
        outcome: Option<&Outcome>,
    ) -> Result<(), ClientError> {
        self.lock_contents()?.update_witness(task, update, outcome)
    }
}

impl DeviceStore for DeviceFile {
    fn device(&self) -> &Device {
        &self.device
    }

    fn load_history(&self) -> Result<History, ClientError> {
        Ok(self.read_contents()?.history)
    }

    fn is_round_separated(&self, task: &Task, round: RoundNumber) -> Result<bool, ClientError> {
        Ok(self.read_contents()?.check_separation(task, round).is_ok())
    }

    fn record_attempt(&self, attempt: Attempt) -> Result<(), ClientError> {
        (self.lock_contents()?).record_attempt(attempt, &self.training_token)
    }

    fn record_settlement(&self, settlement: &Settlement) -> Result<(), ClientError> {
        let mut file = self.lock_contents()?;
        if file.contents.history.apply_settlement(settlement) {
            file.save_contents()?;
        }
        Ok(())
    }

    fn load_last_receipt(&self, task: &Task) -> Result<Option<Receipt>, ClientError> {
        Ok(self.read_contents()?.witnesses.get_last_receipt(task))
    }

    fn record_receipt(&self, task: &Task, receipt: &Receipt) -> Result<(), ClientError> {
        let mut file = self.lock_contents()?;
        let has_new_history = file.contents.history.apply_receipt(&receipt.statement);
        if file.contents.witnesses.record_receipt(task, receipt) || has_new_history {
            file.save_contents()?;
        }
        Ok(())
    }

    fn record_upload(
        &self,
        task: &Task,
        update: WitnessUpdate,
        attempt: Attempt,
    ) -> Result<(), ClientError> {
        let mut file = self.lock_contents()?;
        file.contents.witnesses.update_witness(task, update)?;
        file.contents.check_separation(task, attempt.round)?;
        file.record_attempt(attempt, &self.training_token)
    }
}

/// The witnesses in the device file at a path, which needs no credential yet.
#[derive(Clone, Debug)]
pub struct WitnessFile(pub PathBuf);

impl WitnessStore for WitnessFile {
    fn has_witnessed_task_outcome(
        &self,
        task_id: TaskId,
        round: RoundNumber,
    ) -> Result<bool, ClientError> {
        Ok((Contents::read(&self.0)?.witnesses).has_witnessed_task_outcome(task_id, round))
    }

    fn has_witnessed_outcome(&self, task: &Task, round: RoundNumber) -> Result<bool, ClientError> {
        Ok(Contents::read(&self.0)?
            .witnesses
            .has_witnessed_outcome(task, round))
    }

    fn load_witness(&self, task: &Task) -> Result<Witness, ClientError> {
        Ok(Contents::read(&self.0)?.witnesses.get_witness(task))
    }

    fn load_task_view(&self, task: &Task) -> Result<TaskView, ClientError> {
        Ok(Contents::read(&self.0)?.witnesses.get_task_view(task))
    }

    fn update_witness(&self, task: &Task, update: WitnessUpdate) -> Result<(), ClientError> {
        self.update_witness_with_outcome(task, update, None)
    }

    fn update_witness_with_outcome(
        &self,
        task: &Task,
        update: WitnessUpdate,
        outcome: Option<&Outcome>,
    ) -> Result<(), ClientError> {
        LockedFile::open(&resolve_path(&self.0)?, None)?.update_witness(task, update, outcome)
    }
}

/// A device file under its exclusive lock. If it is a copy, `contents` has a new generation.
struct LockedFile<'a> {
    path: &'a Path,
    lock: FileLock,
    counter: AttemptCounter<'a>,
    latest_position: Option<&'a Mutex<HistoryPosition>>,
    contents: Contents,
    has_new_generation: bool,
}

impl<'a> LockedFile<'a> {
    fn open(
        path: &'a Path,
        latest_position: Option<&'a Mutex<HistoryPosition>>,
    ) -> Result<Self, FileError> {
        let lock = lock_file(path)?;
        let contents = Contents::read(path)?;
        let mut file = Self {
            path,
            lock,
            counter: AttemptCounter::new(path, contents.decode_key(path)?.public_key()),
            latest_position,
            contents,
            has_new_generation: false,
        };
        if file
            .is_copy()
            .map_err(|cause| FileError::new("read", path, cause))?
        {
            file.start_generation();
            file.contents.generation.is_budget_renewed = false;
        } else {
            file.remember_position();
        }
        Ok(file)
    }

    fn get_position(&self) -> HistoryPosition {
        let attempt_count = self.contents.history.attempts().len();
        (self.contents.generation.started_at, attempt_count)
    }

    /// It is additional evidence, so no call waits for its mutex, which a `fork` could leave locked.
    fn remember_position(&self) {
        if let Some(mut latest) = self.latest_position.and_then(Mutex::try_lock) {
            *latest = self.get_position();
        }
    }

    fn is_copy(&self) -> io::Result<bool> {
        let latest = self.latest_position.and_then(Mutex::try_lock);
        if latest.is_some_and(|latest| *latest > self.get_position())
            || self
                .counter
                .is_above(self.contents.history.attempts().len())
        {
            return Ok(true);
        }
        let binding = self.contents.binding.as_ref();
        binding.map_or(Ok(false), |binding| binding.is_copy_of_used_file(self.path))
    }

    fn start_generation(&mut self) {
        self.contents.generation.start_next();
        self.has_new_generation = true;
    }

    fn save_new_generation(&mut self) -> Result<(), FileError> {
        if self.has_new_generation {
            self.save_contents()?;
        }
        Ok(())
    }

    fn update_witness(
        mut self,
        task: &Task,
        update: WitnessUpdate,
        outcome: Option<&Outcome>,
    ) -> Result<(), ClientError> {
        let has_new_witness =
            (self.contents.witnesses).update_witness_with_outcome(task, update, outcome)?;
        let has_new_history =
            outcome.is_some_and(|outcome| self.contents.history.apply_outcome(outcome));
        if has_new_witness || has_new_history {
            self.save_contents()?;
        }
        Ok(())
    }

    fn record_attempt(
        mut self,
        attempt: Attempt,
        training_token: &TrainingToken,
    ) -> Result<(), ClientError> {
        let Contents {
            history,
            generation,
            privacy_budget,
            ..
        } = &mut self.contents;
        history.check_reuse(&attempt)?;
        if history.is_new_update(&attempt)
            && let Err(error) = generation.admit_update(&attempt, training_token)
        {
            self.save_contents()?;
            return Err(error);
        }
        if let Some(budget) = privacy_budget {
            budget.admit_attempt(history, &attempt)?;
        }
        generation.check_spending(attempt.zcdp)?;
        history.push(attempt)?;
        Ok(self.save_contents()?)
    }

    /// Replaces the file, and binds it. Other processes can lock the new file at once.
    fn save_contents(&mut self) -> Result<(), FileError> {
        let encode = |file| self.contents.encode(Binding { file, origin: None });
        check_single_link(&self.lock)
            .and_then(|()| onesum_fs::replace_file_with(self.path, encode))
            .map_err(|cause| FileError::new("write", self.path, cause))?;
        self.counter
            .store_count(self.contents.history.attempts().len());
        self.remember_position();
        Ok(())
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Contents {
    version: u32,
    /// The Ed25519 seed, in hexadecimal.
    private_key: Zeroizing<String>,
    /// The credential, in base64.
    credential: Option<String>,
    /// Absent from version 1.
    binding: Option<Binding>,
    #[serde(default)]
    generation: Generation,
    history: History,
    /// Absent before version 3.
    #[serde(default)]
    witnesses: Witnesses,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    privacy_budget: Option<PrivacyBudget>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    min_separation: Option<u32>,
}

impl Contents {
    fn new(key: &SigningKey, credential: Option<&Credential>) -> Self {
        Self {
            version: VERSION,
            private_key: Zeroizing::new(hex::encode(key.to_seed().as_slice())),
            credential: credential.map(encode_base64),
            binding: None,
            generation: Generation::default(),
            history: History::default(),
            witnesses: Witnesses::default(),
            privacy_budget: None,
            min_separation: None,
        }
    }

    fn read(path: &Path) -> Result<Self, FileError> {
        let bytes = Zeroizing::new(read_file(path, MAX_FILE_BYTES)?);
        parse_versioned_json(path, &bytes, "device file", VERSION)
    }

    fn check_separation(&self, task: &Task, round: RoundNumber) -> Result<(), ClientError> {
        let Some(min_separation) = self.min_separation else {
            return Ok(());
        };
        match (self.history).find_separation_conflict(task, round, min_separation) {
            Some(earlier) => Err(ClientError::TooSoon {
                round,
                earlier,
                min_separation,
            }),
            None => Ok(()),
        }
    }

    fn create_file(mut self, path: &Path, origin: Option<Origin>) -> Result<(), FileError> {
        onesum_fs::create_new_file_with(path, |file| self.encode(Binding { file, origin }))
            .map_err(|cause| FileError::new("write", path, cause))
    }

    fn encode(&mut self, binding: Binding) -> Zeroizing<Vec<u8>> {
        const INFALLIBLE: &str = "every field has a JSON representation";
        self.version = VERSION;
        self.binding = Some(binding);
        // A first pass without the key sizes the buffer, since growing it would leave a copy behind.
        let private_key = std::mem::take(&mut self.private_key);
        let length = serde_json::to_vec_pretty(self).expect(INFALLIBLE).len() + private_key.len();
        self.private_key = private_key;
        let mut bytes = Zeroizing::new(Vec::with_capacity(length + 1));
        serde_json::to_writer_pretty(&mut *bytes, self).expect(INFALLIBLE);
        bytes.push(b'\n');
        bytes
    }

    fn decode_key(&self, path: &Path) -> Result<SigningKey, FileError> {
        let mut seed = Zeroizing::new([0; 32]);
        hex::decode_to_slice(self.private_key.as_bytes(), seed.as_mut()).map_err(|_| {
            FileError::from_contents(path, "private_key is not 64 hexadecimal digits")
        })?;
        Ok(SigningKey::from_seed(&seed))
    }

    fn decode_device(&self, path: &Path) -> Result<Device, DeviceError> {
        let encoded = self
            .credential
            .as_ref()
            .ok_or_else(|| DeviceError::NotEnrolled(path.into()))?;
        let credential =
            decode_base64(encoded).map_err(|error| FileError::from_contents(path, error))?;
        Device::new(credential, self.decode_key(path)?)
            .ok_or_else(|| DeviceError::KeyMismatch(path.into()))
    }
}

/// Follows symbolic links, since a rename would replace the link and fork the history.
fn resolve_path(path: &Path) -> Result<PathBuf, FileError> {
    fs::canonicalize(path).map_err(|cause| FileError::new("read", path, cause))
}

/// After a rename, another hard link would keep the old history with a valid binding.
fn check_single_link(file: &fs::File) -> io::Result<()> {
    match file.metadata()?.nlink() {
        ..=1 => Ok(()),
        link_count => Err(io::Error::other(format!(
            "it has {link_count} hard links, which would fork its history; remove all but one"
        ))),
    }
}

/// A pipe's time, or one in the future, says nothing about when the contents were computed.
fn is_modified_since(path: &Path, start: SystemTime) -> io::Result<bool> {
    let metadata = path.metadata()?;
    Ok(metadata.is_file() && (start..=SystemTime::now()).contains(&metadata.modified()?))
}
