//! The asynchronous client. `check_in.rs`, `submit.rs`, `fetch.rs`, `check.rs` and `trainer.rs` hold its operations.

use std::collections::HashMap;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use onesum_protocol::api::EPOCHS_PATH;
use onesum_protocol::{Digest, Receipt, RoundNumber, Trust, VerifiedOutcome, Witness};
use onesum_runtime::run_blocking;
use onesum_tensors::Schema;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use url::Url;

use crate::network::{DownloadCounter, KnownProgress, LatestTrust};
use crate::witness::merge_epochs;
use crate::{
    Aggregators, CacheFallback, ClientError, ClientOptions, DeviceStore, HttpTransport, SampleKey,
    TaskView, Transport, draw_outage_pause, get_task_name, keep_receipt, record_progress,
};

/// A client of one task, for any number of devices. It needs a tokio runtime, and a trust file with a
/// `url_key`.
///
/// Clones share connections and the latest epoch. CPU-heavy and disk work runs on tokio's blocking threads. Dropping an
/// operation's future cancels it, with the same effect as a crash: it is safe to run again.
#[derive(Clone)]
pub struct Client {
    pub(crate) trust: Arc<Trust>,
    /// That of the client which [`Self::for_task`] started from, or else `trust`.
    pub(crate) file_trust: Arc<Trust>,
    pub(crate) latest_trust: LatestTrust,
    is_found_by_name: bool,
    pub(crate) schemas: Arc<Mutex<HashMap<Digest, Arc<Schema>>>>,
    pub(crate) aggregators: Aggregators,
    /// The round and the `upload_group_count` of the latest open round, if it had one.
    pub(crate) upload_groups: Arc<Mutex<Option<(RoundNumber, NonZeroU32)>>>,
    caches: Option<Aggregators>,
    /// Whether the last operation at the caches needed the aggregators, and those answered.
    have_caches_failed: Arc<AtomicBool>,
    pub(crate) device: Option<Arc<dyn DeviceStore>>,
    pub(crate) sample_key: SampleKey,
    /// See [`Self::without_commitments`].
    pub(crate) skips_commitments: bool,
}

impl Client {
    /// Creates a client with the default options. Sends nothing.
    pub fn new(trust: impl Into<Arc<Trust>>, urls: Vec<Url>) -> Result<Self, ClientError> {
        Self::with_options(trust, urls, ClientOptions::default())
    }

    /// Creates a client over an [`HttpTransport`]. Sends nothing.
    pub fn with_options(
        trust: impl Into<Arc<Trust>>,
        urls: Vec<Url>,
        options: ClientOptions,
    ) -> Result<Self, ClientError> {
        let trust = trust.into();
        let authority = trust.tls_authority.as_deref();
        let transport = Arc::new(HttpTransport::new(authority, &urls)?);
        let download_transport = match options.download_urls.as_slice() {
            [] => Arc::clone(&transport),
            urls => Arc::new(HttpTransport::for_downloads(authority, urls)?),
        };
        Self::with_transports(trust, urls, transport, download_transport, options)
    }

    /// Creates a client over `transport`. It is cheap and does no I/O.
    pub fn with_transport(
        trust: impl Into<Arc<Trust>>,
        urls: Vec<Url>,
        transport: Arc<dyn Transport>,
        options: ClientOptions,
    ) -> Result<Self, ClientError> {
        Self::with_transports(
            trust.into(),
            urls,
            Arc::clone(&transport),
            transport,
            options,
        )
    }

    fn with_transports(
        trust: Arc<Trust>,
        urls: Vec<Url>,
        transport: Arc<dyn Transport>,
        download_transport: Arc<dyn Transport>,
        options: ClientOptions,
    ) -> Result<Self, ClientError> {
        let transports = [Arc::clone(&transport), Arc::clone(&download_transport)];
        let create = |urls, transport| {
            let aggregators = Aggregators::new(urls, transport, options.clone())?;
            Ok::<_, ClientError>(aggregators.with_base_path(&trust.build_base_path()?))
        };
        Ok(Self {
            aggregators: create(urls, transport)?,
            caches: (!options.download_urls.is_empty())
                .then(|| create(options.download_urls.clone(), download_transport))
                .transpose()?,
            upload_groups: Arc::default(),
            have_caches_failed: Arc::default(),
            latest_trust: LatestTrust::new(Arc::clone(&trust), transports.into()),
            file_trust: Arc::clone(&trust),
            is_found_by_name: false,
            schemas: Arc::default(),
            trust,
            device: None,
            sample_key: SampleKey::generate(),
            skips_commitments: false,
        })
    }

    /// Returns a client that acts for one device: it checks each open round and each upload against
    /// the device's witness, and adds each outcome and epoch to it. [`Self::submit`] always does so.
    #[must_use]
    pub fn with_device(&self, device: Arc<dyn DeviceStore>) -> Self {
        Self {
            sample_key: SampleKey::from_device(device.device()),
            device: Some(device),
            ..self.clone()
        }
    }

    /// Returns a client whose [`Self::check_round`] samples with `sample_key`. A client without a device
    /// has a random key, so a caller that repeats a failed check in another process must keep its own.
    #[must_use]
    pub fn with_sample_key(&self, sample_key: SampleKey) -> Self {
        Self {
            sample_key,
            ..self.clone()
        }
    }

    /// Returns a client whose audits do not download the members' commitments, and rely on the replicas' sums of
    /// them. It is for a service that has lost them, or still runs release 0.5.0.
    #[must_use]
    pub fn without_commitments(&self) -> Self {
        Self {
            skips_commitments: true,
            ..self.clone()
        }
    }

    /// Returns a client of the task of `trust`, which is of this client's deployment. With `is_found_by_name`, it fails
    /// for a device that has seen a later task with that name.
    pub fn with_task_trust(
        &self,
        trust: Trust,
        is_found_by_name: bool,
    ) -> Result<Self, ClientError> {
        let (base_path, trust) = (trust.build_base_path()?, Arc::new(trust));
        Ok(Self {
            aggregators: self.aggregators.with_base_path(&base_path),
            caches: (self.caches.as_ref()).map(|caches| caches.with_base_path(&base_path)),
            upload_groups: Arc::default(),
            latest_trust: self.latest_trust.for_task(Arc::clone(&trust)),
            trust,
            is_found_by_name,
            ..self.clone()
        })
    }

    /// Returns a client whose every fetch retries for `outage_timeout`. It is for all the steps that precede a
    /// submission to a named round, since giving up would lose the update.
    #[must_use]
    pub fn with_outage_timeout(&self) -> Self {
        Self {
            aggregators: self.aggregators.with_outage_timeout(),
            ..self.clone()
        }
    }

    /// Returns a client that adds the size of each reply to `counter`.
    pub(crate) fn with_counter(&self, counter: &DownloadCounter) -> Self {
        Self {
            aggregators: self.aggregators.with_counter(counter),
            caches: (self.caches.as_ref()).map(|caches| caches.with_counter(counter)),
            ..self.clone()
        }
    }

    /// The trust that the client was created with. A reshape changes only [`Self::get_latest_trust`].
    pub fn trust(&self) -> &Trust {
        &self.trust
    }

    /// Returns the trust file at the latest epoch that the client has verified. Every reply is
    /// checked against it.
    pub fn get_latest_trust(&self) -> Arc<Trust> {
        self.latest_trust.get_trust()
    }

    /// Fetches and verifies the epoch chain, and returns [`Self::get_latest_trust`]. Other operations
    /// do so when they need to.
    pub async fn fetch_epochs(&self) -> Result<Arc<Trust>, ClientError> {
        let parse = |status, body: &[u8]| self.latest_trust.apply_reply(status, body);
        self.begin_operation()
            .await?
            .fetch(EPOCHS_PATH, parse)
            .await?;
        self.record_progress(None).await?;
        Ok(self.get_latest_trust())
    }

    /// The aggregators.
    pub fn aggregators(&self) -> &Aggregators {
        &self.aggregators
    }

    /// Returns the aggregators for an operation whose replies depend on the epoch.
    pub(crate) async fn begin_operation(&self) -> Result<Aggregators, ClientError> {
        Ok(self.with_witness(self.load_witness().await?))
    }

    /// Runs `fetch` on the download URLs, and on `aggregators` if there are none or all fail. See [`CacheFallback`].
    pub(crate) async fn fetch_cacheable<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        aggregators: Aggregators,
        fetch: impl Fn(Aggregators) -> F,
    ) -> Result<T, ClientError> {
        // A cache's retries would use up the time that is left for an upload to a named round.
        let retries_caches =
            !self.have_caches_failed.load(Ordering::Relaxed) && !self.aggregators.outlasts_outages;
        self.fetch_through_caches(aggregators, retries_caches, fetch)
            .await
    }

    /// Like [`Self::fetch_cacheable`]. Without `retries_caches`, each download URL is tried only once.
    pub(crate) async fn fetch_through_caches<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        aggregators: Aggregators,
        retries_caches: bool,
        fetch: impl Fn(Aggregators) -> F,
    ) -> Result<T, ClientError> {
        let Some(caches) = &self.caches else {
            return fetch(aggregators).await;
        };
        let caches = aggregators.redirect_to(caches);
        let caches = if retries_caches {
            caches
        } else {
            caches.without_retries()
        };
        let aggregators = match fetch(caches).await {
            Err(error) if CacheFallback::from_code(error.code()) == CacheFallback::WithRetries => {
                aggregators
            }
            Err(ClientError::RequestsFailed(_)) => aggregators.without_retries(),
            result => {
                self.have_caches_failed.store(false, Ordering::Relaxed);
                return result;
            }
        };
        let result = fetch(aggregators).await;
        let is_outage = result.as_ref().is_err_and(ClientError::is_outage);
        self.have_caches_failed.store(!is_outage, Ordering::Relaxed);
        result
    }

    /// Repeats `operation` for `outage_timeout` while no URL gives it a usable reply. It is for a
    /// caller that would lose an update or end a wait by giving up.
    pub async fn retry_during_outage<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        operation: impl Fn() -> F,
    ) -> Result<T, ClientError> {
        let (started_at, timeout) = (Instant::now(), self.aggregators.options.outage_timeout);
        loop {
            match operation().await {
                Err(error) if error.is_outage() && started_at.elapsed() < timeout => {
                    sleep(draw_outage_pause()).await;
                }
                result => return result,
            }
        }
    }

    /// Runs `operation` once, or with [`Self::retry_during_outage`] if it continues a wait.
    pub async fn retry_if_waiting<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        is_waiting: bool,
        operation: impl Fn() -> F,
    ) -> Result<T, ClientError> {
        match is_waiting {
            true => self.retry_during_outage(operation).await,
            false => operation().await,
        }
    }

    pub(crate) fn with_witness(&self, witness: Witness) -> Aggregators {
        let trust = self.latest_trust.clone();
        (self.aggregators).with_known_progress(KnownProgress {
            trust,
            witness,
            device: self.device.clone(),
        })
    }

    /// Returns the device's witness under the later of its chain and the client's, and adopts that chain.
    pub(crate) async fn load_witness(&self) -> Result<Witness, ClientError> {
        let load_view = async |trust: Arc<Trust>| match self.device.clone() {
            Some(device) => run_blocking(move || device.load_task_view(&trust.task)).await,
            None => Ok(TaskView::default()),
        };
        let view = load_view(Arc::clone(&self.trust)).await?;
        if view.is_name_reused && self.is_found_by_name {
            // A recovery that the device has not seen may have lost the later task.
            if load_view(self.get_latest_trust()).await?.is_name_reused {
                let parse = |status, body: &[u8]| self.latest_trust.apply_reply(status, body);
                let aggregators = self.aggregators.without_retries();
                match Box::pin(aggregators.fetch(EPOCHS_PATH, parse)).await {
                    Err(error) if error.is_outage() => return Err(error),
                    _ => {}
                }
            }
            if load_view(self.get_latest_trust()).await?.is_name_reused {
                let name = get_task_name(&self.trust.task).into();
                return Err(ClientError::TaskNameReused(name));
            }
        }
        let mut witness = view.witness;
        if self.latest_trust.advance_to(&view.latest_chain).is_err()
            || witness.epochs != view.latest_chain
        {
            // If the two contradict each other, the witness stays, and refuses each reply.
            let _ = merge_epochs(&mut witness, &self.get_latest_trust().task);
        }
        Ok(witness)
    }

    /// Adds the latest epoch and `outcome` to the device's witness, if there is a device.
    pub(crate) async fn record_progress(
        &self,
        outcome: Option<&VerifiedOutcome>,
    ) -> Result<(), ClientError> {
        let Some(device) = self.device.clone() else {
            return Ok(());
        };
        let (trust, outcome) = (self.get_latest_trust(), outcome.cloned());
        run_blocking(move || record_progress(&*device, &trust.task, outcome.as_ref())).await
    }

    /// Calls [`keep_receipt`], if there is a device.
    pub(crate) async fn keep_receipt(&self, receipt: &Receipt) {
        if let Some(device) = self.device.clone() {
            let (trust, receipt) = (self.get_latest_trust(), receipt.clone());
            run_blocking(move || keep_receipt(&*device, &trust.task, &receipt)).await;
        }
    }

    /// Passes `result` on. If it is a gap, the device first stores the epoch that proves it, and the
    /// gap is extended over the epochs after it that have no certificate. A witnessed round is no gap.
    pub(crate) async fn record_gap<T>(
        &self,
        result: Result<T, ClientError>,
    ) -> Result<T, ClientError> {
        let Err(ClientError::RoundInGap(gap)) = result else {
            return result;
        };
        self.record_progress(None).await?;
        if let Some(device) = self.device.clone() {
            let trust = self.get_latest_trust();
            if run_blocking(move || device.has_witnessed_outcome(&trust.task, gap.round)).await? {
                return Err(gap.to_lost_outcome().into());
            }
        }
        Err(ClientError::RoundInGap(
            Box::pin(self.extend_gap(gap)).await?,
        ))
    }
}
