//! The SQLite ledger shared by processes that start at once, pause and crash.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use onesum_storage::{Ledger, LedgerConfig, LedgerError, Transaction, create_ledger, open_ledger};
use onesum_testing::wait_until_async;
use rustix::process::{Pid, Signal, WaitOptions, waitpid};

use crate::support::process::Process;
use crate::support::{append_to_log, apply_transaction, generate_content, read_log};

const PATH_VARIABLE: &str = "ONESUM_TEST_LEDGER_PATH";

async fn open_sqlite(path: &Path) -> Result<Arc<dyn Ledger>, LedgerError> {
    create_ledger(&LedgerConfig::Sqlite { path: path.into() }, None).await
}

#[tokio::test]
#[ignore = "the child process of other tests"]
async fn run_writer_process() {
    let Some(path) = std::env::var_os(PATH_VARIABLE) else {
        return;
    };
    let ledger = open_sqlite(path.as_ref()).await.unwrap();
    for attempt in 0.. {
        let value = format!("{}-{attempt}", std::process::id());
        if let Ok(Some(index)) = append_to_log(&*ledger, value.clone().into()).await {
            // This panics, and so ends the process, once the parent has exited.
            println!("\napplied {index} {value} end");
        }
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
}

fn spawn_writer(path: &Path, stdout: Stdio) -> Child {
    Command::new(std::env::current_exe().unwrap())
        .args([
            "--exact",
            "sqlite_processes::run_writer_process",
            "--ignored",
            "--nocapture",
        ])
        .env(PATH_VARIABLE, path)
        .stdout(stdout)
        .spawn()
        .unwrap()
}

#[tokio::test]
async fn a_process_that_is_paused_inside_a_commit_is_killed() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("ledger.db");
    let ledger = open_sqlite(&path).await.unwrap();
    let mut writer = Process(spawn_writer(&path, Stdio::null()));
    let other = rusqlite::Connection::open(&path).unwrap();
    other.busy_timeout(Duration::ZERO).unwrap();
    wait_until_async("the writer has appended", async || {
        !read_log(&*ledger).await.is_empty()
    })
    .await;
    let writer_pid = Pid::from_child(&writer.0);
    loop {
        writer.send_signal(Signal::STOP);
        waitpid(Some(writer_pid), WaitOptions::UNTRACED).unwrap();
        if other.execute_batch("BEGIN IMMEDIATE; COMMIT").is_err() {
            break;
        }
        writer.send_signal(Signal::CONT);
        std::thread::sleep(Duration::from_micros(rand::random_range(0..3_000)));
    }
    wait_until_async("the writer is killed", async || writer.has_exited()).await;
    apply_transaction(&*ledger, Transaction::new().put("key", "value")).await;
}

#[tokio::test]
async fn acknowledged_commits_survive_crashes() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("new/ledger.db");
    let (sender, receiver) = std::sync::mpsc::channel::<(usize, String)>();
    let start_writer = || {
        let mut child = spawn_writer(&path, Stdio::piped());
        let (output, sender) = (BufReader::new(child.stdout.take().unwrap()), sender.clone());
        std::thread::spawn(move || {
            for line in output.lines().map_while(Result::ok) {
                if let ["applied", index, value, "end"] = line.split(' ').collect::<Vec<_>>()[..] {
                    let _ = sender.send((index.parse().unwrap(), value.to_owned()));
                }
            }
        });
        Process(child)
    };

    let mut acknowledged = Vec::new();
    for generation in 1..=8 {
        let mut writers = [(); 4].map(|()| start_writer());
        wait_until_async("the writers have appended", async || {
            acknowledged.extend(receiver.try_iter());
            acknowledged.len() >= generation * 100
        })
        .await;
        // One writer dies while paused, perhaps with the write lock. The others must continue.
        writers[0].send_signal(Signal::STOP);
        assert!(!writers.iter_mut().any(Process::has_exited));
        writers[0].send_signal(Signal::KILL);
        let target_count = acknowledged.len() + 20;
        wait_until_async("the other writers have appended", async || {
            acknowledged.extend(receiver.try_iter());
            acknowledged.len() >= target_count
        })
        .await;
    }
    drop(sender);
    acknowledged.extend(receiver);

    let log = read_log(&*open_sqlite(&path).await.unwrap()).await;
    for (index, value) in acknowledged {
        assert_eq!(log[index], value);
    }
}

#[tokio::test]
async fn stalled_writer_blocks_commits_but_not_reads() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("ledger.db");
    let ledger = open_sqlite(&path).await.unwrap();
    apply_transaction(&*ledger, Transaction::new().put("key", "old")).await;
    let stalled = rusqlite::Connection::open(&path).unwrap();
    stalled
        .execute_batch("BEGIN IMMEDIATE; DELETE FROM records")
        .unwrap();

    let overwrite = Transaction::new().put("key", "new");
    let (commit, read) = tokio::join!(ledger.commit(overwrite.clone()), ledger.get("key"));
    assert!(commit.is_err());
    assert_eq!(read.unwrap().unwrap().value, "old");
    drop(stalled);
    apply_transaction(&*ledger, overwrite).await;
}

#[tokio::test]
async fn files_stay_small_over_many_rounds() {
    let directory = tempfile::tempdir().unwrap();
    let ledger = open_sqlite(&directory.path().join("ledger.db"))
        .await
        .unwrap();
    let value = generate_content(0, 600_000);
    for round in 0..100 {
        let put = Transaction::new().put(format!("rounds/{round}/log"), value.clone());
        apply_transaction(
            &*ledger,
            put.delete_prefix(format!("rounds/{}/", round - 1)),
        )
        .await;
        ledger.maintain().await.unwrap();
    }
    let files = std::fs::read_dir(&directory).unwrap();
    let total_size: u64 = files
        .map(|file| file.unwrap().metadata().unwrap().len())
        .sum();
    // The two reserves for a full disk have a fixed size, and hold no data.
    let reserve_size: u64 = ["ledger.db.reserve", "ledger.db.retention.reserve"]
        .map(|name| std::fs::metadata(directory.path().join(name)).map_or(0, |file| file.len()))
        .iter()
        .sum();
    assert!(reserve_size <= 2 * (4 << 20), "{reserve_size} bytes");
    assert!(total_size - reserve_size < 5_000_000, "{total_size} bytes");
}

#[tokio::test]
async fn unusable_files_are_rejected() {
    let directory = tempfile::tempdir().unwrap();
    let (newer, text) = (
        directory.path().join("newer.db"),
        directory.path().join("text.db"),
    );
    rusqlite::Connection::open(&newer)
        .unwrap()
        .pragma_update(None, "user_version", 2)
        .unwrap();
    std::fs::write(&text, "some text").unwrap();
    for (path, expected) in [(newer, "schema version 2"), (text, "not a database")] {
        let error = open_sqlite(&path).await.err().unwrap();
        assert!(
            matches!(&error, LedgerError::Configuration(message) if message.contains(expected)),
            "{error}"
        );
    }
}

#[tokio::test]
async fn a_replaced_file_fails_every_call_and_a_renamed_one_keeps_its_id() {
    let directory = tempfile::tempdir().unwrap();
    let [first, second] = ["first", "second"].map(|name| directory.path().join(name));
    let path = first.join("ledger.db");
    let ledger = open_sqlite(&path).await.unwrap();
    let id = ledger.read_id().await.unwrap();

    std::fs::rename(&first, &second).unwrap();
    let replaced = LedgerError::Replaced(path.clone());
    assert_eq!(ledger.get("a").await, Err(replaced.clone()));
    let new_ledger = open_sqlite(&path).await.unwrap();
    assert_eq!(ledger.scan("", "").await, Err(replaced.clone()));
    let write = Transaction::new().put("a", "1");
    assert_eq!(ledger.commit(write).await, Err(replaced));

    assert_ne!(new_ledger.read_id().await.unwrap(), id);
    let renamed = open_sqlite(&second.join("ledger.db")).await.unwrap();
    assert_eq!(renamed.read_id().await.unwrap(), id);
}

#[tokio::test]
async fn only_create_ledger_creates_a_file() {
    let parent = tempfile::tempdir().unwrap();
    let path = parent.path().join("ledger/ledger.sqlite");
    let config = LedgerConfig::Sqlite { path: path.clone() };
    let ledger = open_ledger(&config, None).await.unwrap();
    let commit = ledger.commit(Transaction::new().put("key", "value")).await;
    assert_eq!(commit, Err(LedgerError::Missing(path.clone())));
    assert!(!parent.path().join("ledger").exists());

    let id = open_sqlite(&path).await.unwrap().read_id().await.unwrap();
    assert_eq!(ledger.read_id().await, Ok(id.clone()));
    assert_eq!(id.to_string().parse(), Ok(id));
}
