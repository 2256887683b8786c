//! The durable record of every enrolled key. One thread commits the waiting requests together.

use std::path::Path;
use std::thread;

use onesum_protocol::{DeviceId, Enrolment, PublicKey};
use prometheus::IntGauge;
use rusqlite::{Connection, OptionalExtension, TransactionBehavior, params};
use tokio::sync::{mpsc, oneshot};

use crate::EnrolmentError;

const FILE_NAME: &str = "register.sqlite";

const FORMAT_VERSION: u32 = 1;

/// The most requests that wait, and that one transaction holds.
const MAX_BATCH_SIZE: usize = 4096;

/// Keys are random, so each insert dirties its own page. A long log lets a checkpoint write it once.
const SETTINGS: &str = "
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    PRAGMA wal_autocheckpoint = 32768;
    PRAGMA cache_size = -65536;";

const TABLES: &str = "
    CREATE TABLE devices (
        device_key BLOB PRIMARY KEY,
        device_id BLOB NOT NULL,
        enrolled_at INTEGER NOT NULL
    ) STRICT, WITHOUT ROWID;
    CREATE TABLE attestations (token_hash BLOB PRIMARY KEY) STRICT, WITHOUT ROWID;";

#[derive(Debug, thiserror::Error)]
pub(crate) enum RegisterError {
    #[error("the token has already enrolled another key; each attestation enrols one")]
    ReplayedToken,
    #[error("the register is unavailable; the server's log has the cause")]
    Unavailable,
}

/// A key to add, if the register lacks it.
pub(crate) struct NewDevice {
    pub device_id: DeviceId,
    /// The hash of the attestation that admitted it.
    pub token_hash: Option<blake3::Hash>,
    pub unix_seconds: u64,
}

type Reply = Result<Option<Enrolment>, RegisterError>;

struct Request {
    device_key: PublicKey,
    new_device: Option<NewDevice>,
    reply: oneshot::Sender<Reply>,
}

pub(crate) struct Register(mpsc::Sender<Request>);

impl Register {
    /// Opens or creates the register in `directory`. `device_count` then follows its size.
    pub fn open(directory: &Path, device_count: IntGauge) -> Result<Self, EnrolmentError> {
        let path = directory.join(FILE_NAME);
        let describe = |reason: String| EnrolmentError::from_file(&path, reason);
        let (connection, version) =
            open_database(&path).map_err(|error| describe(error.to_string()))?;
        if version != FORMAT_VERSION {
            let reason = format!("this release cannot read version {version}; upgrade onesum");
            return Err(describe(reason));
        }
        let count = connection.query_one("SELECT count(*) FROM devices", [], |row| row.get(0));
        device_count.set(count.map_err(|error| describe(error.to_string()))?);
        let (sender, receiver) = mpsc::channel(MAX_BATCH_SIZE);
        (thread::Builder::new().name("register".to_owned()))
            .spawn(move || serve_requests(connection, receiver, &device_count))
            .map_err(|error| describe(error.to_string()))?;
        Ok(Self(sender))
    }

    /// Returns the enrolment of `device_key`, after adding `new_device` if there was none. It is durable
    /// on return.
    pub async fn find_or_add(&self, device_key: PublicKey, new_device: Option<NewDevice>) -> Reply {
        let (reply, receiver) = oneshot::channel();
        let request = Request {
            device_key,
            new_device,
            reply,
        };
        (self.0.send(request).await).map_err(|_| RegisterError::Unavailable)?;
        receiver.await.map_err(|_| RegisterError::Unavailable)?
    }
}

/// Returns the connection and the format version.
fn open_database(path: &Path) -> rusqlite::Result<(Connection, u32)> {
    let mut connection = Connection::open(path)?;
    connection.execute_batch(SETTINGS)?;
    let transaction = connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
    let mut version = transaction.pragma_query_value(None, "user_version", |row| row.get(0))?;
    if version == 0 {
        version = FORMAT_VERSION;
        transaction.execute_batch(TABLES)?;
        transaction.pragma_update(None, "user_version", version)?;
    }
    transaction.commit()?;
    Ok((connection, version))
}

fn serve_requests(
    mut connection: Connection,
    mut receiver: mpsc::Receiver<Request>,
    device_count: &IntGauge,
) {
    let mut batch = Vec::new();
    while receiver.blocking_recv_many(&mut batch, MAX_BATCH_SIZE) > 0 {
        match commit_batch(&mut connection, &batch) {
            Ok((replies, added_count)) => {
                device_count.add(added_count);
                for (request, reply) in batch.drain(..).zip(replies) {
                    let _caller_has_left = request.reply.send(reply);
                }
            }
            Err(error) => {
                tracing::error!("cannot write {FILE_NAME}: {error}");
                batch.clear();
            }
        }
    }
}

/// Returns each request's reply, and the number of keys that were added.
fn commit_batch(
    connection: &mut Connection,
    batch: &[Request],
) -> rusqlite::Result<(Vec<Reply>, i64)> {
    let transaction = connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
    let (mut replies, mut added_count) = (Vec::with_capacity(batch.len()), 0);
    for request in batch {
        let device_key = request.device_key;
        let known_id = transaction
            .prepare_cached("SELECT device_id FROM devices WHERE device_key = ?")?
            .query_one([device_key.0], |row| row.get(0).map(DeviceId))
            .optional()?;
        let device_id = match (known_id, &request.new_device) {
            (None, Some(new_device)) => {
                let is_added = add_device(&transaction, device_key, new_device)?;
                added_count += i64::from(is_added);
                (is_added.then_some(Some(new_device.device_id))).ok_or(RegisterError::ReplayedToken)
            }
            _ => Ok(known_id),
        };
        replies.push(device_id.map(|device_id| {
            device_id.map(|device_id| Enrolment {
                device_id,
                device_key,
            })
        }));
    }
    transaction.commit()?;
    Ok((replies, added_count))
}

/// Returns `false`, and changes nothing, if the attestation has been used.
fn add_device(
    connection: &Connection,
    device_key: PublicKey,
    device: &NewDevice,
) -> rusqlite::Result<bool> {
    if let Some(token_hash) = &device.token_hash {
        let mut insert =
            connection.prepare_cached("INSERT OR IGNORE INTO attestations VALUES (?)")?;
        if insert.execute([token_hash.as_bytes()])? == 0 {
            return Ok(false);
        }
    }
    let row = params![device_key.0, device.device_id.0, device.unix_seconds as i64];
    (connection.prepare_cached("INSERT INTO devices VALUES (?, ?, ?)")?).execute(row)?;
    Ok(true)
}
