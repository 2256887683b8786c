//! The `config.toml` of an aggregator before 0.5, which listed the stores and the task's settings.

use std::collections::BTreeMap;
use std::path::{Component, Path, PathBuf};

use onesum_storage::{BucketConfig, LedgerConfig, StoreAddress, Zone};
use serde::{Deserialize, Serialize};
use toml_edit::DocumentMut;
use url::Url;

use crate::error::{ConversionError, Result};

/// The parent of the local backend's directories, relative to an aggregator's.
const STORAGE_ROOT: &str = "../storage";
const DEFAULT_RETAINED_ROUNDS: u64 = 480;
const MOVED_KEYS: [&str; 4] = [
    "stores",
    "archive_store_count",
    "retained_rounds",
    "round_seconds",
];

/// The settings of one aggregator that move to the cluster map.
#[derive(Clone, Debug)]
pub struct EarlierConfig {
    /// The file's path.
    pub path: PathBuf,
    /// The stores, in the order that gave them their first ids.
    pub stores: Vec<StoreAddress>,
    pub(crate) archive_count: usize,
    pub(crate) round_seconds: u32,
    pub(crate) retained_rounds: u64,
    pub(crate) ledger: LedgerConfig,
    /// Their paths are relative to the file.
    buckets: Vec<BucketConfig>,
    text: String,
}

/// What a converted file gains.
#[derive(Clone, Debug)]
pub struct NodeSettings<'a> {
    /// The zone of the aggregator's host.
    pub zone: Option<Zone>,
    /// The addresses in the cluster map.
    pub stores: &'a [StoreAddress],
}

#[derive(Deserialize)]
struct MovedSettings {
    stores: Vec<StoreTable>,
    archive_store_count: Option<usize>,
    round_seconds: u32,
    retained_rounds: Option<u64>,
    ledger: LedgerConfig,
}

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "lowercase")]
enum StoreTable {
    Directory {
        path: PathBuf,
    },
    Store {
        url: Url,
    },
    S3 {
        #[serde(default)]
        key_prefix: String,
        #[serde(flatten)]
        bucket: BucketConfig,
    },
}

#[derive(Serialize)]
struct AddedSettings<'a> {
    zone: Option<&'a Zone>,
    storage_root: Option<&'a str>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    store_directories: Vec<&'a String>,
}

impl EarlierConfig {
    /// Parses `text`, the contents of the file at `path`. Returns `None` if the file is of this release.
    pub fn parse(path: &Path, text: &str) -> Result<Option<Self>> {
        let table: toml::Table = text.parse().map_err(describe_error(path))?;
        if !MOVED_KEYS.iter().any(|&key| table.contains_key(key)) {
            return Ok(None);
        }
        let settings: MovedSettings = toml::from_str(text).map_err(describe_error(path))?;
        let directory = onesum_fs::get_parent_directory(path);
        let directory = directory.canonicalize().map_err(describe_error(path))?;
        let (mut stores, mut buckets) = (Vec::new(), Vec::<BucketConfig>::new());
        for store in settings.stores {
            let address = match store {
                StoreTable::Directory { path } => format_directory_address(&directory, &path),
                StoreTable::Store { url } => url.into(),
                StoreTable::S3 { key_prefix, bucket } => {
                    let address =
                        StoreAddress::from_bucket(&bucket.endpoint, &bucket.bucket, &key_prefix);
                    if !buckets.contains(&bucket) {
                        buckets.push(bucket);
                    }
                    address.to_string()
                }
            };
            stores.push(address.parse().map_err(describe_error(path))?);
        }
        Ok(Some(Self {
            path: path.to_owned(),
            archive_count: settings.archive_store_count.unwrap_or(stores.len()),
            round_seconds: settings.round_seconds,
            retained_rounds: settings.retained_rounds.unwrap_or(DEFAULT_RETAINED_ROUNDS),
            ledger: settings.ledger,
            stores,
            buckets,
            text: text.to_owned(),
        }))
    }

    /// Returns the base of the relative addresses in `stores`.
    pub fn resolve_storage_root(&self) -> PathBuf {
        self.resolve_path(STORAGE_ROOT.as_ref())
    }

    /// Returns the credentials of the buckets, with paths that this process can open.
    pub fn resolve_buckets(&self) -> Vec<BucketConfig> {
        let resolve_bucket = |bucket: &BucketConfig| BucketConfig {
            secret_access_key_file: self.resolve_path(&bucket.secret_access_key_file),
            authority: (bucket.authority.as_ref()).map(|path| self.resolve_path(path)),
            ..bucket.clone()
        };
        self.buckets.iter().map(resolve_bucket).collect()
    }

    pub(crate) fn resolve_path(&self, path: &Path) -> PathBuf {
        onesum_fs::get_parent_directory(&self.path).join(path)
    }
}

/// Returns the contents of `config` for this release. Every other key and comment stays.
pub fn convert_config(config: &EarlierConfig, settings: &NodeSettings) -> Result<String> {
    let path = &config.path;
    let mut document: DocumentMut = config.text.parse().map_err(describe_error(path))?;
    for key in MOVED_KEYS.into_iter().chain(["challenge_key"]) {
        document.remove(key);
    }
    let directories = settings.stores.iter().filter_map(|address| match address {
        StoreAddress::Directory { path } => Some(path),
        _ => None,
    });
    let (absolute_paths, relative_paths): (Vec<_>, Vec<_>) =
        directories.partition(|path| Path::new(path).is_absolute());
    let added = AddedSettings {
        zone: settings.zone.as_ref(),
        storage_root: (!relative_paths.is_empty()).then_some(STORAGE_ROOT),
        store_directories: absolute_paths,
    };
    let added = toml::to_string(&added).map_err(describe_error(path))?;
    let added: DocumentMut = added.parse().map_err(describe_error(path))?;
    for (key, item) in added.iter() {
        document.insert(key, item.clone());
    }
    let mut text = document.to_string();
    if !config.buckets.is_empty() {
        let tables = toml::to_string(&BTreeMap::from([("buckets", &config.buckets)]));
        text = format!("{text}\n{}", tables.map_err(describe_error(path))?);
    }
    Ok(text)
}

/// Returns the address of the directory `path` of the aggregator in the canonical `node_directory`. It
/// is relative below [`STORAGE_ROOT`], so that it moves with the deployment, and otherwise absolute.
fn format_directory_address(node_directory: &Path, path: &Path) -> String {
    let resolve_path = |path: &Path| {
        let mut components = path.components().peekable();
        let mut base = node_directory.to_owned();
        while components.next_if_eq(&Component::ParentDir).is_some() {
            base.pop();
        }
        base.join(PathBuf::from_iter(components))
    };
    let (path, root) = (resolve_path(path), resolve_path(STORAGE_ROOT.as_ref()));
    let relative_path = path.strip_prefix(root).ok();
    let relative_path = relative_path.filter(|path| !path.as_os_str().is_empty());
    relative_path.unwrap_or(&path).display().to_string()
}

fn describe_error<E: ToString>(path: &Path) -> impl FnOnce(E) -> ConversionError {
    move |error| ConversionError::Config {
        path: path.to_owned(),
        reason: error.to_string(),
    }
}
