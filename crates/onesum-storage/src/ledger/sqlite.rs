//! The ledger in a SQLite file that the processes of one host share.
//!
//! In WAL mode with `synchronous=FULL`, a commit becomes visible only after its fsync. Readers
//! never wait for a writer. A killed process releases its locks. One that is paused inside a commit
//! would hold up all others, so its [`PauseTimer`] kills it.
//!
//! SQLite cannot notify another process. So each commit also records its changes in a table, which
//! a watch polls.
//!
//! A process keeps a deleted file open, and would go on with a ledger of its own. So every call
//! fails once the path names another file.

use std::io::ErrorKind;
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt, stream};
use onesum_fs::{FileIdentity, create_durable_directory, ignore_not_found};
use onesum_runtime::run_blocking;
use rusqlite::{
    Connection, ErrorCode, OpenFlags, OptionalExtension, Row, TransactionBehavior, params,
};
use tokio::sync::{Mutex, OnceCell, watch};

use super::history::{COMMIT_ID_KEY, CompactionMargin, collect_commits};
use super::pause_timer::PauseTimer;
use super::reserve::Reserve;
use super::{
    Change, Commit, CommitId, CommitStatus, CommitStream, Ledger, LedgerError, LedgerId, Operation,
    Position, Record, Snapshot, Transaction, Version, get_prefix_end,
};

/// Stored in `PRAGMA user_version`.
const SCHEMA_VERSION: i32 = 1;
const SCHEMA: &str = "
    CREATE TABLE records (key TEXT PRIMARY KEY, version INTEGER NOT NULL, value BLOB NOT NULL);
    CREATE TABLE revision (value INTEGER NOT NULL);
    INSERT INTO revision VALUES (0);";
/// A deletion has no value. The table holds nothing that a new process needs, so it is added to an
/// existing file without a change of the schema version.
const HISTORY_SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS changes (
        version INTEGER NOT NULL, key TEXT NOT NULL, value BLOB, PRIMARY KEY (version, key));";

/// Bounds a call, including its wait for a connection.
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// Bounds the retries of one attempt to connect while other processes hold locks.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// A commit holds the write lock for about a millisecond. SQLite's own busy handler backs off to
/// 100 ms, which lets a busy process starve the others.
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(1);
const MAX_LOCK_POLLS: i32 = 5_000;
/// How late a watch normally sees another process's commit.
const WATCH_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The WAL file is truncated to this many bytes when it restarts.
const WAL_SIZE_LIMIT: i64 = 16 << 20;

/// A commit releases the reserve only this soon after the start. Later, checkpoints would take its space.
const START_DURATION: Duration = Duration::from_secs(60);

pub(super) struct SqliteLedger {
    opened_at: Instant,
    path: PathBuf,
    may_create_file: bool,
    /// Empty until a connection has succeeded. Every call tries again until then.
    connections: OnceCell<Connections>,
    /// Makes the watches poll at once, after a call whose result they have yet to reach.
    poll_trigger: watch::Sender<()>,
    compaction_margin: CompactionMargin,
}

struct Connections {
    /// The file that the connections have open.
    identity: FileIdentity,
    writer: SharedConnection,
    /// Armed while `writer` is in use.
    pause_timer: PauseTimer,
    /// Separate connections, so that a `get` waits for neither a commit nor a large scan.
    reader: SharedConnection,
    scanner: SharedConnection,
}

type SharedConnection = Arc<Mutex<Connection>>;

impl SqliteLedger {
    /// Fails only if retrying cannot help. A full, failing or locked disk fails later calls instead.
    pub async fn open(path: PathBuf, may_create_file: bool) -> Result<Self, LedgerError> {
        let ledger = Self {
            opened_at: Instant::now(),
            path,
            may_create_file,
            connections: OnceCell::new(),
            poll_trigger: watch::Sender::default(),
            compaction_margin: CompactionMargin::default(),
        };
        match ledger.connect().await {
            Err(error @ LedgerError::Configuration(_)) => Err(error),
            _ => Ok(ledger),
        }
    }

    async fn connect(&self) -> Result<&Connections, LedgerError> {
        let open_connections = || {
            let (path, may_create_file) = (self.path.clone(), self.may_create_file);
            run_blocking(move || {
                // A copy in progress is empty at first. SQLite rejects any other prefix of a database.
                let metadata = ignore_not_found(path.metadata());
                let is_missing = metadata.is_ok_and(|file| file.is_none_or(|file| file.len() == 0));
                if is_missing && !may_create_file {
                    return Err(LedgerError::Missing(path));
                }
                Connections::open(&path, may_create_file)
            })
        };
        apply_timeout(self.connections.get_or_try_init(open_connections)).await
    }

    async fn run_query<T: Send + 'static>(
        &self,
        select_connection: fn(&Connections) -> &SharedConnection,
        query: impl FnOnce(&mut Connection) -> rusqlite::Result<T> + Send + 'static,
    ) -> Result<T, LedgerError> {
        let connections = self.connect().await?;
        let (path, identity) = (self.path.clone(), connections.identity);
        let call = async {
            let mut connection = select_connection(connections).clone().lock_owned().await;
            let query_and_check = move || {
                let result = query(&mut connection);
                // Checked afterwards, so that no result comes from a file that was already replaced.
                if !read_identity(&path)?.is_same_file(&identity) {
                    return Err(LedgerError::Replaced(path));
                }
                Ok(result?)
            };
            run_blocking(query_and_check).await
        };
        apply_timeout(call).await
    }

    async fn run_write<T: Send + 'static>(
        &self,
        write: impl FnOnce(&mut Connection) -> rusqlite::Result<T> + Send + 'static,
    ) -> Result<T, LedgerError> {
        let pause_timer = self.connect().await?.pause_timer.clone();
        let query = move |connection: &mut Connection| {
            let _armed = pause_timer.arm();
            write(connection)
        };
        self.run_query(|all| &all.writer, query).await
    }

    /// Waits for the commits after `position`, and returns them with the position after the last.
    async fn poll_commits(
        &self,
        mut position: Position,
    ) -> Result<(Vec<Commit>, Position), LedgerError> {
        loop {
            let mut trigger = self.poll_trigger.subscribe();
            let query = move |connection: &mut Connection| read_changes(connection, position);
            let changes = self.run_query(|all| &all.reader, query).await?;
            let commits = collect_commits(&mut position, changes.ok_or(LedgerError::PositionLost)?);
            if !commits.is_empty() {
                return Ok((commits, position));
            }
            let _ = tokio::time::timeout(WATCH_POLL_INTERVAL, trigger.changed()).await;
        }
    }

    async fn checkpoint_wal(&self) -> Result<(), LedgerError> {
        // A passive checkpoint waits for no other process.
        let query = |connection: &mut Connection| {
            connection.execute_batch("PRAGMA wal_checkpoint(PASSIVE)")
        };
        self.run_write(query).await
    }
}

impl Connections {
    fn open(path: &Path, may_create_file: bool) -> Result<Self, LedgerError> {
        let reject = |reason: &dyn std::fmt::Display| {
            LedgerError::Configuration(format!("{}: {reason}", path.display()))
        };
        if may_create_file && let Some(parent) = Path::new(".").join(path).parent() {
            create_durable_directory(parent).map_err(|error| match error.kind() {
                ErrorKind::StorageFull | ErrorKind::QuotaExceeded => {
                    LedgerError::Full(error.to_string())
                }
                _ => reject(&error),
            })?;
        }
        let pause_timer = PauseTimer::create().map_err(|error| {
            LedgerError::Unavailable(format!("cannot create the timer of commits: {error}"))
        })?;
        let _armed = pause_timer.arm();
        let start_time = Instant::now();
        loop {
            let error = match Self::try_open(path, may_create_file) {
                Ok(Ok([writer, reader, scanner])) => {
                    return Ok(Self {
                        identity: read_identity(path)?,
                        writer,
                        pause_timer: pause_timer.clone(),
                        reader,
                        scanner,
                    });
                }
                Ok(Err(schema_version)) => {
                    return Err(reject(&format_args!(
                        "schema version {schema_version} is not {SCHEMA_VERSION}; \
                         use the release of onesum that wrote this file"
                    )));
                }
                Err(error) => error,
            };
            match error.sqlite_error_code() {
                // The switch to WAL mode can fail as busy without calling the busy handler.
                Some(ErrorCode::DatabaseBusy) if start_time.elapsed() < CONNECT_TIMEOUT => {
                    std::thread::sleep(LOCK_POLL_INTERVAL);
                }
                // A full disk gives an I/O error if it is the WAL's index that cannot grow.
                Some(
                    ErrorCode::DatabaseBusy | ErrorCode::DiskFull | ErrorCode::SystemIoFailure,
                ) => {
                    if error.sqlite_error_code() != Some(ErrorCode::DatabaseBusy) {
                        Reserve::Start.release(path);
                    }
                    return Err(error.into());
                }
                _ => return Err(reject(&error)),
            }
        }
    }

    /// The inner error is an unsupported schema version.
    fn try_open(
        path: &Path,
        may_create_file: bool,
    ) -> rusqlite::Result<Result<[SharedConnection; 3], i32>> {
        let mut flags = OpenFlags::default();
        flags.set(OpenFlags::SQLITE_OPEN_CREATE, may_create_file);
        let mut writer = open_connection(path, flags)?;
        let transaction = writer.transaction_with_behavior(TransactionBehavior::Immediate)?;
        match transaction.pragma_query_value(None, "user_version", |row| row.get(0))? {
            0 => {
                transaction.execute_batch(SCHEMA)?;
                transaction.pragma_update(None, "user_version", SCHEMA_VERSION)?;
            }
            SCHEMA_VERSION => {}
            schema_version => return Ok(Err(schema_version)),
        }
        transaction.execute_batch(HISTORY_SCHEMA)?;
        // Recovery adopts the commit of a process that was killed just before its fsync. This
        // write synchronizes the WAL, so that no read returns a record that is not durable.
        begin_revision(&transaction)?;
        transaction.commit()?;
        let connections = [
            writer,
            open_connection(path, flags)?,
            open_connection(path, flags)?,
        ];
        Ok(Ok(
            connections.map(|connection| Arc::new(Mutex::new(connection)))
        ))
    }
}

#[async_trait]
impl Ledger for SqliteLedger {
    async fn get(&self, key: &str) -> Result<Option<Record>, LedgerError> {
        let key = key.to_owned();
        let query = move |connection: &mut Connection| {
            connection
                .prepare_cached("SELECT key, value, version FROM records WHERE key = ?1")?
                .query_row([key], read_record)
                .optional()
        };
        self.run_query(|all| &all.reader, query).await
    }

    async fn scan(&self, prefix: &str, start: &str) -> Result<Vec<Record>, LedgerError> {
        let (prefix, start) = (prefix.to_owned(), start.to_owned());
        let query = move |connection: &mut Connection| scan_records(connection, &prefix, &start);
        self.run_query(|all| &all.scanner, query).await
    }

    async fn list_keys(
        &self,
        prefix: &str,
        max_count: NonZeroU16,
    ) -> Result<Vec<String>, LedgerError> {
        let prefix = prefix.to_owned();
        let query = move |connection: &mut Connection| {
            connection
                .prepare_cached(
                    "SELECT key FROM records
                     WHERE key >= ?1 AND key < CAST(?2 AS TEXT) ORDER BY key LIMIT ?3",
                )?
                .query_map(
                    params![prefix, get_prefix_end(&prefix), max_count.get()],
                    |row| row.get(0),
                )?
                .collect()
        };
        self.run_query(|all| &all.scanner, query).await
    }

    async fn read_snapshot(&self, prefixes: &[&str]) -> Result<Snapshot, LedgerError> {
        let prefixes: Vec<_> = prefixes.iter().map(|&prefix| prefix.to_owned()).collect();
        let query = move |connection: &mut Connection| {
            let database = connection.transaction()?;
            let (position, mut records) = (read_position(&database)?, Vec::new());
            for prefix in &prefixes {
                records.extend(scan_records(&database, prefix, "")?);
            }
            Ok(Snapshot { position, records })
        };
        let snapshot = self.run_query(|all| &all.scanner, query).await;
        self.poll_trigger.send_replace(());
        snapshot
    }

    fn watch(&self, position: Position) -> CommitStream<'_> {
        let polls = stream::try_unfold(position, async |position| {
            let (commits, position) = self.poll_commits(position).await?;
            Ok::<_, LedgerError>(Some((stream::iter(commits).map(Ok), position)))
        });
        polls.try_flatten().boxed()
    }

    async fn commit(&self, transaction: Transaction) -> Result<CommitStatus, LedgerError> {
        transaction.validate()?;
        let query = move |connection: &mut Connection| apply_transaction(connection, &transaction);
        let result = self.run_write(query).await;
        self.poll_trigger.send_replace(());
        if matches!(result, Err(LedgerError::Full(_))) {
            if self.opened_at.elapsed() < START_DURATION {
                let path = self.path.clone();
                run_blocking(move || Reserve::Start.release(&path)).await;
            }
            // After a checkpoint, the next commit reuses the WAL instead of extending it.
            let _ = self.checkpoint_wal().await;
        }
        result
    }

    async fn read_id(&self) -> Result<LedgerId, LedgerError> {
        Ok(LedgerId::Sqlite(self.connect().await?.identity))
    }

    async fn maintain(&self) -> Result<(), LedgerError> {
        let current = self.read_snapshot(&[]).await?.position.version;
        let path = self.path.clone();
        if let Err(error) = run_blocking(move || Reserve::allocate_all(&path)).await {
            tracing::debug!(%error, "cannot allocate the ledger's reserve file");
        }
        if let Some(version) = self.compaction_margin.advance_to(current) {
            // SQLite reuses the free pages by itself.
            let query = move |connection: &mut Connection| {
                connection.execute("DELETE FROM changes WHERE version < ?1", [version.0])
            };
            self.run_write(query).await?;
        }
        self.checkpoint_wal().await
    }
}

impl From<rusqlite::Error> for LedgerError {
    fn from(error: rusqlite::Error) -> Self {
        match error.sqlite_error_code() {
            Some(ErrorCode::DiskFull) => Self::Full(error.to_string()),
            _ => Self::Unavailable(format!("SQLite: {error}")),
        }
    }
}

async fn apply_timeout<T>(
    call: impl Future<Output = Result<T, LedgerError>>,
) -> Result<T, LedgerError> {
    let result = tokio::time::timeout(CALL_TIMEOUT, call).await;
    result.unwrap_or(Err(LedgerError::Timeout(CALL_TIMEOUT)))
}

fn read_identity(path: &Path) -> Result<FileIdentity, LedgerError> {
    ignore_not_found(FileIdentity::from_path(path))
        .map_err(|error| LedgerError::Unavailable(format!("{}: {error}", path.display())))?
        .ok_or_else(|| LedgerError::Replaced(path.to_owned()))
}

fn open_connection(path: &Path, flags: OpenFlags) -> rusqlite::Result<Connection> {
    let mut connection = Connection::open_with_flags(path, flags)?;
    connection.busy_handler(Some(|poll_count| {
        std::thread::sleep(LOCK_POLL_INTERVAL);
        poll_count < MAX_LOCK_POLLS
    }))?;
    connection.pragma_update(None, "journal_mode", "WAL")?;
    connection.pragma_update(None, "synchronous", "FULL")?;
    // On macOS only F_FULLFSYNC flushes the drive's cache. Other systems ignore this.
    connection.pragma_update(None, "fullfsync", true)?;
    connection.pragma_update(None, "journal_size_limit", WAL_SIZE_LIMIT)?;
    // A sandboxed process may write only beside the database, not in a temporary directory.
    connection.pragma_update(None, "temp_store", "MEMORY")?;
    Ok(connection)
}

fn read_record(row: &Row) -> rusqlite::Result<Record> {
    Ok(Record {
        key: row.get(0)?,
        value: row.get::<_, Vec<u8>>(1)?.into(),
        version: Version(row.get(2)?),
    })
}

fn scan_records(
    connection: &Connection,
    prefix: &str,
    start: &str,
) -> rusqlite::Result<Vec<Record>> {
    connection
        .prepare_cached(
            "SELECT key, value, version FROM records
             WHERE key >= ?1 AND key < CAST(?2 AS TEXT) ORDER BY key",
        )?
        .query_map(
            params![start.max(prefix), get_prefix_end(prefix)],
            read_record,
        )?
        .collect()
}

fn read_position(connection: &Connection) -> rusqlite::Result<Position> {
    let version = connection
        .prepare_cached("SELECT value FROM revision")?
        .query_row([], |row| row.get(0).map(Version))?;
    let commit_id = read_commit_id(connection, version)?.unwrap_or_default();
    Ok(Position { version, commit_id })
}

fn read_commit_id(connection: &Connection, version: Version) -> rusqlite::Result<Option<CommitId>> {
    connection
        .prepare_cached("SELECT value FROM changes WHERE version = ?1 AND key = ?2")?
        .query_row(params![version.0, COMMIT_ID_KEY], |row| {
            Ok(CommitId::from_value(row.get_ref(0)?.as_blob_or_null()?))
        })
        .optional()
}

/// Returns the changes after `position`, or `None` if the history does not contain that.
fn read_changes(
    connection: &mut Connection,
    position: Position,
) -> rusqlite::Result<Option<Vec<(Version, Change)>>> {
    let database = connection.transaction()?;
    if read_commit_id(&database, position.version)? != Some(position.commit_id) {
        return Ok(None);
    }
    let read_change = |row: &Row| {
        let (key, value) = (row.get(1)?, row.get::<_, Option<Vec<u8>>>(2)?);
        let value = value.map(Into::into);
        Ok((Version(row.get(0)?), Change { key, value }))
    };
    let mut statement = database.prepare_cached(
        "SELECT version, key, value FROM changes WHERE version > ?1 ORDER BY version",
    )?;
    let changes = statement.query_map([position.version.0], read_change)?;
    changes.collect::<Result<_, _>>().map(Some)
}

/// Increments the revision, and records a new commit id for it.
fn begin_revision(connection: &Connection) -> rusqlite::Result<Version> {
    let version = connection
        .prepare_cached("UPDATE revision SET value = value + 1 RETURNING value")?
        .query_row([], |row| row.get(0).map(Version))?;
    record_put(
        connection,
        version,
        COMMIT_ID_KEY,
        &CommitId::generate().to_bytes(),
    )?;
    Ok(version)
}

fn record_put(
    connection: &Connection,
    version: Version,
    key: &str,
    value: &[u8],
) -> rusqlite::Result<()> {
    connection
        .prepare_cached("INSERT INTO changes VALUES (?1, ?2, ?3)")?
        .execute(params![version.0, key, value])
        .map(drop)
}

/// Deletes the records in `start..end`, and records that as changes of `version`.
fn delete_range(
    connection: &Connection,
    version: Version,
    start: &str,
    end: &[u8],
) -> rusqlite::Result<()> {
    connection
        .prepare_cached(
            "INSERT INTO changes
             SELECT ?3, key, NULL FROM records WHERE key >= ?1 AND key < CAST(?2 AS TEXT)",
        )?
        .execute(params![start, end, version.0])?;
    connection
        .prepare_cached("DELETE FROM records WHERE key >= ?1 AND key < CAST(?2 AS TEXT)")?
        .execute(params![start, end])
        .map(drop)
}

fn apply_transaction(
    connection: &mut Connection,
    transaction: &Transaction,
) -> rusqlite::Result<CommitStatus> {
    let database = connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
    for condition in &transaction.conditions {
        let version = database
            .prepare_cached("SELECT version FROM records WHERE key = ?1")?
            .query_row([&condition.key], |row| row.get(0).map(Version))
            .optional()?;
        if version != condition.version {
            return Ok(CommitStatus::Conflict);
        }
    }
    let version = begin_revision(&database)?;
    for operation in &transaction.operations {
        match operation {
            Operation::Put { key, value } => {
                database
                    .prepare_cached("INSERT OR REPLACE INTO records VALUES (?1, ?2, ?3)")?
                    .execute(params![key, version.0, &value[..]])?;
                record_put(&database, version, key, value)?;
            }
            Operation::Delete { key } => {
                delete_range(&database, version, key, format!("{key}\0").as_bytes())?;
            }
            Operation::DeletePrefix { prefix } => {
                delete_range(&database, version, prefix, &get_prefix_end(prefix))?;
            }
        }
    }
    database.commit()?;
    Ok(CommitStatus::Applied(version))
}
