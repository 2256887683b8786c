//! Why a migration was refused. Each message says what the operator does next.

use std::io;
use std::path::PathBuf;

use onesum_protocol::{MIN_MEMBER_COUNT, RoundNumber};
use onesum_quorum::QuorumError;
use onesum_storage::StoreId;

const RETURN_TO_0_5: &str = "The ledger is unchanged. Install release 0.5.0 again, give the replicas its binary with its `onesum upgrade-enclave DIR --activate`, and run its `onesum recover`. If this release has restored the ledger, first empty that, and restore it with release 0.5.0";

/// Why a migration was refused.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs, reason = "each message documents its variant")]
pub enum MigrationError {
    #[error("{node} is running at {url}; stop every aggregator and enclave first")]
    StillRunning { node: String, url: String },
    #[error(
        "the ledger is empty, or behind the replicas or the stores, so the last round is unknown; start the deployment once with the release that wrote it, and restore its ledger if that does not rebuild it"
    )]
    StaleLedger,
    #[error(
        "nothing was changed: etcd has no ledger under the key prefix {0:?}. If the aggregators use another, set it as key_prefix under [aggregator] in authority/deployment.toml; if the ledger is lost or new, first start the deployment with the release that created it"
    )]
    LedgerMissing(String),
    #[error(
        "nothing was changed: round {open_round} has {member_count} receipts, and round {pending_round} is the first without an outcome. This release cannot read an earlier one's uploads. Have the old release finish them:\n\
         1. Keep devices from the aggregators, or the next round gets receipts too: stop the load balancer, or change `listen` under [server] in each aggregator's config.toml to a loopback address that they do not use.\n\
         2. Start every node with the old `onesum`, and run its `onesum close {open_round} --config aggregator-0/config.toml`. A round with fewer than {MIN_MEMBER_COUNT} members is publicly aborted.\n\
         3. When its `onesum status --url URL` shows the outcome of round {open_round}, stop every node, and undo step 1.\n\
         4. Run this command again.\n\
         If the old release cannot finish them, pass --abandon-unfinished-rounds, and their receipts get no result"
    )]
    UnfinishedRounds {
        pending_round: RoundNumber,
        open_round: RoundNumber,
        member_count: u32,
    },
    #[error(
        "nothing was changed: protocol version 2 begins with round {first_round}, but the ledger has no outcome of round {pending_round}. If release 0.2.0 migrated this deployment, start that release until every earlier round has an outcome. If the ledger was restored, restore one from after the migration. Otherwise pass --abandon-unfinished-rounds, and the receipts of those rounds get no result"
    )]
    UnfinishedMigration {
        pending_round: RoundNumber,
        first_round: RoundNumber,
    },
    #[error(
        "nothing was changed: the ledger does not show whether the trainer assigns models; pass --models or --no-models"
    )]
    UnknownModels,
    #[error(
        "nothing was changed: the trainer has assigned models up to round {0}, and those rounds would refuse every update without one. Migrate with --models, stop assigning, and pass --no-models once round {0} has closed; `onesum close` skips a round"
    )]
    AssignedModels(RoundNumber),
    #[error(
        "nothing was changed: the stores or the replicas do not confirm that round {0} is open without receipts, so the ledger was restored or the stores were lost. Start the old release, have it close and finish its open round, and run this command again. If it cannot, pass --abandon-unfinished-rounds, and any receipts of round {0} get no result"
    )]
    UnconfirmedRound(RoundNumber),
    #[error(
        "nothing was changed: the aggregators' files list the stores, and none is here. Copy each from its host, with any S3 secret and authority file that it names, to:{}",
        String::from_iter(.0.iter().map(|path| format!("\n  {}", path.display())))
    )]
    ConfigsMissing(Vec<PathBuf>),
    #[error(
        "nothing was changed: the ledger is of an earlier release, but no aggregator's config.toml lists its stores. Restore those files from before the upgrade, or {} from after it",
        .0.display()
    )]
    SavedMapMissing(PathBuf),
    #[error(
        "nothing was changed: the cluster map is final, and does not have {0} at that address. Run this command without --store, and then `onesum set-store`"
    )]
    FinalMap(StoreId),
    #[error(
        "nothing was changed: the ledger is already migrated, but {} is missing or of another task. Restore the authority's directory from after the upgrade",
        .0.display()
    )]
    GenesisMissing(PathBuf),
    #[error(
        "nothing was changed: the genesis, a recovery or a roster change is unfinished. Start the deployment with release 0.5.0, and repeat any command that was interrupted"
    )]
    PendingLink,
    #[error("nothing was changed: a task is halted; first run `onesum recover` of release 0.5.0")]
    HaltedTask,
    #[error(
        "nothing was changed: release 0.5.0 created or began to migrate this deployment, but has not written its ledger. Finish any `onesum migrate` with that release, restore a lost ledger with it, and start the deployment with it once"
    )]
    UnfinishedEarlierStart,
    #[error(
        "nothing was changed: with this release, the aggregator of {} lacks the memory for every task; {remedy}, in the file of each aggregator",
        path.display()
    )]
    MemoryShortage { path: PathBuf, remedy: String },
    #[error("the replicas are behind the ledger, so their disks were reverted. {RETURN_TO_0_5}")]
    RevertedReplicas,
    #[error(
        "the replicas have not added this release's enclave binary to the roster: {0}. Run this command again once a quorum of them can start. Otherwise: {RETURN_TO_0_5}"
    )]
    NoQuorum(QuorumError),
    #[error("cannot report the migration's progress: {0}; run this command again")]
    Report(io::Error),
}
