//! A device in one task: its configuration, its identity, and the entry point for replies.
//! The module of each transfer holds its other methods.

use std::collections::HashMap;
use std::fmt::Display;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use onesum_client::{
    ClientError, DeviceFile, FileLock, WitnessFile, check_urls, find_spec, get_task_name, join_url,
    lock_file, read_versions_file,
};
use onesum_protocol::{Digest, RoundNumber, Trust};
use onesum_tensors::Schema;
use parking_lot::Mutex;
use url::Url;

use crate::check_in::Progress;
use crate::cursor::{Cursor, RetryLimits};
use crate::error::Result;
use crate::http::MAX_SMALL_REPLY_BYTES;
use crate::operation::Operation;
use crate::store::RoundStore;
use crate::tasks::SPECS_FILE;
use crate::{HttpReply, HttpRequest, OnesumError, Step};

const DEVICE_FILE: &str = "device.json";

/// The settings of a `Participant`.
#[derive(Clone, Debug, uniffi::Record)]
pub struct ParticipantConfig {
    /// A private directory for the key, the history and the transfers.
    pub directory: String,
    /// The text of `trust.toml`.
    pub trust_toml: String,
    /// The aggregators' base URLs.
    pub urls: Vec<String>,
    /// The text of the first task's schema, if neither the trust file nor the service has it.
    #[uniffi(default = None)]
    pub schema_json: Option<String>,
    /// A transfer throws `Unavailable` after this many failed requests without progress. The default
    /// lasts 3 to 8 minutes.
    #[uniffi(default = 36)]
    pub max_failure_count: u32,
    /// The base URLs of caches for check-ins, models and results. If none works, `urls` serve those too.
    #[uniffi(default = [])]
    pub download_urls: Vec<String>,
    /// The most threads that prepare an upload. With 1, the library starts none.
    #[uniffi(default = 1)]
    pub thread_count: u32,
    /// The base URLs of enrolment servers, or of the app's backend that forwards to them.
    #[uniffi(default = [])]
    pub enrolment_urls: Vec<String>,
}

/// The task, with its latest known spec.
#[derive(Clone, Debug, PartialEq, Eq, uniffi::Record)]
pub struct TaskInfo {
    /// The task's name. That of the trust file's task is `default`.
    pub name: String,
    /// The task's digest, in hexadecimal.
    pub digest: String,
    /// The number of values in an update.
    pub dimension: u32,
    /// The width of each signed value.
    pub value_bits: u32,
    /// The size of an upload's body with the trust file's replicas.
    pub upload_bytes: u64,
    /// The PEM certificate of the only authority that the HTTP stack should trust, if there is one.
    pub tls_authority: Option<String>,
    /// The fewest members whose sum is released.
    pub min_member_count: u32,
    /// The Euclidean norm to which an update is clipped, if any.
    pub norm_bound: Option<u64>,
    /// The hosts that only `downloadUrls` or `enrolmentUrls` name. For them, the HTTP stack trusts the platform's roots
    /// beside `tlsAuthority`, since a CDN has a public certificate.
    pub download_hosts: Vec<String>,
    /// The big-endian serial numbers, with leading zeros, of the certificates that the HTTP stack must refuse.
    #[uniffi(default = [])]
    pub revoked_certificates: Vec<Vec<u8>>,
}

/// A device in one task. Any number of threads and processes may share its directory.
/// Calls block on the CPU and the disk, so keep them off the main thread.
#[derive(Clone, Debug, uniffi::Object)]
pub struct Participant {
    pub(crate) file_trust: Trust,
    /// The task's trust when it was opened, without links. Replies are checked against `load_trust`.
    pub(crate) trust: Trust,
    pub(crate) witnesses: WitnessFile,
    pub(crate) store: RoundStore,
    pub(crate) limits: RetryLimits,
    /// If set, each transfer starts at this aggregator.
    pub(crate) first_url_index: Option<usize>,
    /// If set, no transfer asks a cache.
    pub(crate) have_caches_failed: bool,
    pub(crate) schema: Option<Arc<Schema>>,
    pub(crate) thread_count: NonZeroUsize,
    pub(crate) urls: Vec<Url>,
    pub(crate) download_urls: Vec<Url>,
    pub(crate) enrolment_urls: Vec<Url>,
    /// Saves parsing the history once more in each call. The history itself is never cached.
    /// All tasks that were opened from one value share it.
    pub(crate) device: Arc<Mutex<Option<Arc<DeviceFile>>>>,
}

#[uniffi::export]
impl Participant {
    /// Checks the configuration and opens the directory. The first use generates the device's key.
    #[uniffi::constructor]
    pub fn new(config: ParticipantConfig) -> Result<Self, OnesumError> {
        let trust = Trust::from_toml(&config.trust_toml).map_err(reject_config)?;
        let schema = config.schema_json.as_deref().map(Schema::from_json);
        let schema = schema.transpose().map_err(reject_config)?;
        let urls = parse_urls(&config.urls)?;
        let parse_optional_urls = |texts: &[String]| match texts {
            [] => Ok(Vec::new()),
            texts => parse_urls(texts),
        };
        let download_urls = parse_optional_urls(&config.download_urls)?;
        let thread_count = NonZeroUsize::new(config.thread_count as usize)
            .ok_or_else(|| reject_config("threadCount is 0; expected at least 1"))?;
        let directory = PathBuf::from(config.directory);
        if !directory.is_absolute() {
            return Err(reject_config(format!(
                "directory is {directory:?}; expected an absolute path"
            )));
        }
        let task_directory = directory.join(get_task_id(&trust).to_string());
        if let Some(schema) = &schema {
            let versions = read_versions_file(&task_directory.join(SPECS_FILE))?;
            let task = trust.for_versions(&versions).map_err(reject_config)?.task;
            find_spec(&task, |spec| schema.check_task(spec)).map_err(reject_config)?;
        }
        let participant = Self {
            store: RoundStore::create(task_directory)?,
            limits: RetryLimits {
                url_count: urls.len(),
                cache_count: download_urls.len(),
                max_failure_count: config.max_failure_count,
            },
            first_url_index: None,
            have_caches_failed: false,
            witnesses: WitnessFile(directory.join(DEVICE_FILE)),
            enrolment_urls: parse_optional_urls(&config.enrolment_urls)?,
            device: Arc::default(),
            file_trust: trust.clone(),
            trust,
            schema: schema.map(Arc::new),
            thread_count,
            urls,
            download_urls,
        };
        participant.prepare_directory()?;
        Ok(participant)
    }

    /// Describes the task.
    pub fn get_task(&self) -> TaskInfo {
        let task = &self
            .load_specs()
            .map_or(self.trust.task.clone(), |trust| trust.task);
        let parameters = task.parameters();
        let trust = self.load_trust().unwrap_or_else(|_| self.trust.clone());
        TaskInfo {
            name: get_task_name(task).into(),
            digest: task.digest().to_string(),
            dimension: parameters.dimension,
            value_bits: parameters.value_bits,
            upload_bytes: task.compute_upload_size(task.replica_set().replica_count()) as u64,
            tls_authority: trust.current_tls_authority().map(str::to_owned),
            revoked_certificates: (trust.policy().iter())
                .flat_map(|policy| &policy.revoked_certificates)
                .map(Vec::from)
                .collect(),
            min_member_count: parameters.min_member_count,
            norm_bound: parameters.norm_bound,
            download_hosts: (self.download_urls.iter().chain(&self.enrolment_urls))
                .filter_map(Url::host_str)
                .filter(|&host| self.urls.iter().all(|url| url.host_str() != Some(host)))
                .map(str::to_owned)
                .collect(),
        }
    }

    /// Checks the reply to a request, stores what it established, and returns the next step.
    /// A reply may be handled late, or twice.
    pub fn handle_reply(&self, request_id: &str, reply: HttpReply) -> Result<Step, OnesumError> {
        self.complete_step(self.advance_transfer(request_id, Ok(reply))?)
    }

    /// Returns the next step after a request that ended without a complete reply. `reason` is the
    /// HTTP stack's description, for error messages.
    pub fn handle_failure(&self, request_id: &str, reason: String) -> Result<Step, OnesumError> {
        self.complete_step(self.advance_transfer(request_id, Err(reason))?)
    }

    /// Returns the rounds that have files in the directory, in ascending order.
    pub fn list_rounds(&self) -> Result<Vec<u64>, OnesumError> {
        let rounds = self.store.list_rounds()?;
        Ok(rounds.into_iter().map(|round| round.0).collect())
    }

    /// Deletes the round's model, upload, receipt and result. Its update stays tied to the round.
    pub fn delete_round(&self, round: u64) -> Result<(), OnesumError> {
        let _lock = self.lock_directory()?;
        // The record goes first, so that it never names a deleted body.
        self.store
            .delete(RoundNumber(round), crate::upload::RECORD_KIND)?;
        Ok(self.store.delete(RoundNumber(round), "")?)
    }
}

impl Participant {
    /// Excludes every other thread and process. The lock is not reentrant.
    pub(crate) fn lock_directory(&self) -> Result<FileLock> {
        Ok(lock_file(self.get_root_directory())?)
    }

    pub(crate) fn get_root_directory(&self) -> &Path {
        (self.store.get_directory().parent()).expect("the store is a subdirectory")
    }

    /// Returns this device in the task of `trust`.
    pub(crate) fn with_task(&self, trust: Trust) -> Result<Arc<Self>> {
        let participant = Self {
            store: RoundStore::create(
                self.get_root_directory()
                    .join(get_task_id(&trust).to_string()),
            )?,
            trust,
            ..self.clone()
        };
        participant.prepare_directory()?;
        Ok(participant.into())
    }

    fn prepare_directory(&self) -> Result<()> {
        let _lock = self.lock_directory()?;
        if !self.witnesses.0.exists() {
            DeviceFile::generate_key(&self.witnesses.0)?;
        }
        self.store.delete_temporary_files()?;
        self.delete_unused_bodies()
    }

    pub(crate) fn open_device(&self) -> Result<Arc<DeviceFile>> {
        let mut device = self.device.lock();
        match &*device {
            Some(file) => Ok(Arc::clone(file)),
            None => Ok(Arc::clone(
                device.insert(DeviceFile::open(&self.witnesses.0)?.into()),
            )),
        }
    }

    /// Starts a transfer at a random URL, which spreads a cohort evenly.
    pub(crate) fn create_cursor(&self, operation: Operation) -> Cursor {
        self.create_cursor_at(operation, rand::random())
    }

    pub(crate) fn create_cursor_at(&self, operation: Operation, url_index: u32) -> Cursor {
        let mut cursor = Cursor::new(get_task_id(&self.trust), operation, url_index, self.limits);
        if self.have_caches_failed {
            cursor.skip_caches();
        }
        if let Some(index) = self.first_url_index {
            (cursor.get_policy()).select_url(index % self.limits.url_count);
        }
        cursor
    }

    pub(crate) fn parse_request_id(&self, request_id: &str) -> Result<Cursor> {
        Cursor::from_request_id(request_id, get_task_id(&self.trust), self.limits)
    }

    /// Builds a `GET` with a small reply.
    pub(crate) fn build_request(&self, cursor: &Cursor, path: &str) -> HttpRequest {
        // `findRound` cannot throw, so `advance_transfer` reports a version 1 trust file.
        let path = self.trust.build_base_path().unwrap_or_default() + path;
        HttpRequest {
            id: cursor.to_request_id(),
            delay: cursor.delay,
            method: "GET".into(),
            url: join_url(cursor.select_url(&self.urls, &self.download_urls), &path),
            headers: HashMap::new(),
            body_path: None,
            download_path: None,
            idle_timeout: cursor.get_reply_timeout(),
            max_reply_bytes: MAX_SMALL_REPLY_BYTES as u64,
        }
    }

    /// Returns the next request of the cursor's own operation.
    pub(crate) fn resume_transfer(&self, mut cursor: Cursor) -> Result<Step> {
        if cursor.operation.needs_schemas()
            && let Some(step) = self.plan_schema_request(&mut cursor)?
        {
            return Ok(step);
        }
        match cursor.operation {
            Operation::FindTask => Ok(self.request_catalogue(&cursor)),
            Operation::Enroll => self.request_credential(&cursor),
            Operation::InstallCredential => self.resume_installation(cursor),
            Operation::FindRound => Ok(self.request_round(&cursor)),
            Operation::CheckIn { .. } => Ok(self.request_schedule(&cursor)),
            Operation::Model { round, digest } => self.request_model(cursor, round, digest),
            Operation::Upload { round, .. } => self.continue_upload(cursor, round),
            Operation::Download { round, scope, .. } => {
                self.request_missing_file(cursor, round, scope)
            }
        }
    }

    /// `reply` is the reason of a failure, if no complete reply came.
    pub(crate) fn advance_transfer(
        &self,
        request_id: &str,
        reply: Result<HttpReply, String>,
    ) -> Result<Progress> {
        self.trust.build_base_path().map_err(reject_config)?;
        let mut cursor = self.parse_request_id(request_id)?;
        let reply = reply.map_err(|reason| cursor.classify_failure(reason));
        if let Some(request) = cursor.extra_request.take() {
            return (self.advance_extra_request(cursor, request, reply)).map(Progress::Step);
        }
        // The transfer's first request cannot fail on the device, so it has not looked for them.
        if matches!(
            cursor.operation,
            Operation::FindRound | Operation::CheckIn { .. }
        ) && reply.as_ref().is_ok_and(|reply| reply.status == 200)
            && let Some(step) = self.plan_schema_request(&mut cursor)?
        {
            return Ok(Progress::Step(step));
        }
        let step = match cursor.operation {
            Operation::FindTask => self.advance_task_search(cursor, reply),
            Operation::Enroll => self.advance_enrolment(cursor, reply),
            Operation::InstallCredential => self.resume_installation(cursor),
            Operation::FindRound => self.advance_round_search(cursor, reply),
            Operation::CheckIn { .. } => return self.advance_check_in(cursor, reply),
            Operation::Model { round, digest } => {
                self.advance_model_download(cursor, round, digest, reply)
            }
            Operation::Upload { round, is_lookup } => {
                self.advance_upload(cursor, round, is_lookup, reply)
            }
            Operation::Download { round, file, scope } => {
                self.advance_download(cursor, round, file, scope, reply)
            }
        };
        step.map(Progress::Step)
    }

    fn complete_step(&self, progress: Progress) -> Result<Step> {
        match progress {
            Progress::Step(step) => Ok(step),
            Progress::Schedule(reply) => {
                let check_in = self.plan_check_in(&reply, Duration::MAX)?;
                self.reserve_selection(reply.cursor, check_in)
            }
        }
    }
}

/// Names the task in its directory and in request ids. Unlike its digest, a migration preserves it.
pub(crate) fn get_task_id(trust: &Trust) -> Digest {
    trust.task.for_round(RoundNumber::FIRST).digest()
}

fn parse_urls(texts: &[String]) -> Result<Vec<Url>, ClientError> {
    let parse_url = |text: &String| text.parse().or(Err(ClientError::InvalidUrl(text.clone())));
    let urls = texts.iter().map(parse_url).collect::<Result<Vec<_>, _>>()?;
    check_urls(&urls)?;
    Ok(urls)
}

fn reject_config(reason: impl Display) -> OnesumError {
    OnesumError::InvalidConfig(reason.to_string())
}
