//! Checks that a restore of the ledger does not reinstate a revoked device.

use std::ops::Range;
use std::time::Duration;

use futures::future::{join, join_all};
use onesum_protocol::api::ErrorCode;
use tokio::time::sleep;

use super::FaultInjector;
use super::storage::StorageSnapshot;
use crate::devices::LongLivedDevice;
use crate::network::sleep_randomly;
use crate::operator::revoke_devices;
use crate::plan::Restore;
use crate::trace;

const DEVICE_COUNT: usize = 6;
/// Lets every aggregator read the revocations, if no other fault delays it.
const PROPAGATION_DELAY: Duration = Duration::from_secs(1);
/// The time from the restore to each device's upload, in milliseconds.
const UPLOAD_DELAY_MS: Range<f64> = 1.0..10_000.0;

impl FaultInjector<'_> {
    pub(super) async fn lose_revocation(&self, restore: Restore, downtime: Duration) {
        let snapshot = StorageSnapshot::take(self.cluster);
        let devices = [(); DEVICE_COUNT].map(|()| LongLivedDevice::new(self.cluster));
        revoke_devices(
            self.cluster,
            &devices.each_ref().map(LongLivedDevice::get_id),
        )
        .await;
        sleep(PROPAGATION_DELAY).await;
        let submit_update = async |device: &LongLivedDevice| {
            sleep_randomly(UPLOAD_DELAY_MS).await;
            match device.submit_update().await {
                Ok(_) => trace::record_violation("a revoked device got a receipt after a restore"),
                Err(error) => trace::add_count(
                    "revoked devices refused after a restore",
                    u64::from(error.code() == Some(ErrorCode::Revoked)),
                ),
            }
        };
        join(
            self.restore_storage(restore, Some(snapshot), downtime),
            join_all(devices.iter().map(submit_update)),
        )
        .await;
    }
}
