//! One command runs to its end while another waits at each of its commits and labels.

use onesum_admin::{Admin, AdminError, ConfigurationChange, LostResults};
use onesum_storage::testing::{CallKind, Fault, FaultInjector};
use onesum_storage::{ClusterId, ClusterMap, StoreId};

use crate::harness::*;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Command {
    SetDuration,
    SetRetention,
    Add(&'static str),
    Move,
    Remove,
}

impl Command {
    async fn run(self, admin: &Admin) -> Result<(), AdminError> {
        let ledger = admin.verify_ledger().await?;
        let change = ConfigurationChange {
            round_seconds: (self == Self::SetDuration).then_some(7),
            retained_rounds: (self == Self::SetRetention).then_some(9),
            ..ConfigurationChange::default()
        };
        match self {
            Self::SetDuration | Self::SetRetention => ledger.configure(change).await.map(drop),
            Self::Add(name) => ledger.add_store(build_new_store(name)).await.map(drop),
            Self::Move => ledger
                .set_store(StoreId(1), build_move("moved"))
                .await
                .map(drop),
            Self::Remove => ledger
                .remove_store(StoreId(3), LostResults::Refuse)
                .await
                .map(drop),
        }
    }

    fn is_applied_to(self, map: &ClusterMap) -> bool {
        let has_address = |name| {
            map.stores
                .values()
                .any(|store| store.address == build_address(name))
        };
        match self {
            Self::SetDuration => map.task.round_seconds == 7,
            Self::SetRetention => map.task.retained_rounds == 9,
            Self::Add(name) => has_address(name),
            Self::Move => has_address("moved"),
            Self::Remove => !has_address("3"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn two_commands_lose_no_update() {
    use Command::*;
    for waiting in [SetDuration, Add("first"), Move, Remove] {
        for other in [SetRetention, Add("second"), Move, Remove]
            .into_iter()
            .filter(|&other| other != waiting)
        {
            for write_index in 0.. {
                let deployment = Deployment::start().await;
                (deployment.get_disk("moved")).restore_snapshot(&deployment.get_disk(1));
                let (run_waiting, run_other) = (
                    async |admin: &Admin| waiting.run(admin).await,
                    async |admin: &Admin| other.run(admin).await,
                );
                let Some(results) =
                    interleave(&deployment, write_index, run_waiting, run_other).await
                else {
                    break;
                };
                let context = format!("{waiting:?} at write {write_index} beside {other:?}");
                for (command, result) in [waiting, other].into_iter().zip(results) {
                    match result {
                        Err(AdminError::StoreChanged(_)) => {
                            command.run(&deployment.connect()).await
                        }
                        result => result,
                    }
                    .unwrap_or_else(|error| panic!("{context}: {command:?}: {error}"));
                }
                let map = deployment.read_agreed_map().await;
                assert!(
                    waiting.is_applied_to(&map) && other.is_applied_to(&map),
                    "{context}: {map:?}"
                );
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn two_formats_agree_on_one_cluster() {
    let format = |byte| {
        async move |admin: &Admin| {
            admin
                .format(&build_plan(), ClusterId([byte; 16]))
                .await
                .map(drop)
        }
    };
    for write_index in 0.. {
        let deployment = Deployment::new();
        let Some(results) = interleave(&deployment, write_index, format(1), format(2)).await else {
            break;
        };
        results.into_iter().for_each(Result::unwrap);
        assert_eq!(
            deployment.open_blobs().await.stores().check_labels().await,
            []
        );
    }
}

#[tokio::test(start_paused = true)]
async fn of_two_moves_of_one_store_the_later_is_refused() {
    let move_to = |name| {
        async move |admin: &Admin| {
            let ledger = admin.verify_ledger().await?;
            ledger
                .set_store(StoreId(1), build_move(name))
                .await
                .map(drop)
        }
    };
    for write_index in 0.. {
        let deployment = Deployment::start().await;
        for name in ["first", "second"] {
            (deployment.get_disk(name)).restore_snapshot(&deployment.get_disk(1));
        }
        let Some(results) = interleave(
            &deployment,
            write_index,
            move_to("first"),
            move_to("second"),
        )
        .await
        else {
            break;
        };
        assert!(
            matches!(results, [Err(AdminError::StoreChanged(_)), Ok(())]),
            "{results:?}"
        );
        let map = deployment.read_agreed_map().await;
        assert_eq!(map.stores[&StoreId(1)].address, build_address("second"));
    }
}

/// Runs `other` while `waiting` is about to make that commit or label. Returns `None` if it makes fewer.
async fn interleave(
    deployment: &Deployment,
    write_index: usize,
    waiting: impl AsyncFn(&Admin) -> Result<(), AdminError>,
    other: impl AsyncFn(&Admin) -> Result<(), AdminError>,
) -> Option<[Result<(), AdminError>; 2]> {
    let (faults, mut indexes) = (FaultInjector::new(), 0..);
    let block = faults.inject_once(Fault::BlockBefore, move |call| {
        matches!(call.kind, CallKind::Commit | CallKind::WriteLabel)
            && indexes.next() == Some(write_index)
    });
    let admin = deployment.connect_through(&faults, deployment.enclave.to_links());
    let mut waiting = std::pin::pin!(waiting(&admin));
    tokio::select! {
        () = block.wait_until_triggered() => {}
        result = &mut waiting => {
            result.unwrap();
            assert!(write_index > 0);
            return None;
        }
    }
    let other_result = other(&deployment.connect()).await;
    let (waiting_result, ()) = tokio::join!(waiting, block.release());
    Some([waiting_result, other_result])
}
