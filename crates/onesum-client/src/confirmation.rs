//! Tells a service whose replicas' hosts have rebooted that it is not behind the device's witness.
//!
//! No operation fails because of this, since any other device can do it too. It depends on nothing but
//! the service's replies, the witness and the latest receipt, so it reveals neither selection nor an update.

use std::time::Duration;

use futures::future::BoxFuture;
use onesum_protocol::Document;
use tokio::time::timeout;

use crate::{Client, OpenRound};

/// Bounds the delay of a check-in or a poll whose aggregators do not answer.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(10);

impl Client {
    /// Compares the open round with the device's witness, which sends its confirmation or its witness.
    /// It is boxed, since that comparison polls an outcome.
    pub(crate) fn confirm_service(&self) -> BoxFuture<'_, ()> {
        Box::pin(async {
            if self.device.is_some() {
                let _ = timeout(CONFIRMATION_TIMEOUT, self.fetch_and_witness_round()).await;
            }
        })
    }

    /// Makes one attempt, if `open` asks for a confirmation. The caller has added it to the witness.
    pub(crate) async fn send_confirmation(&self, open: &OpenRound) {
        let device = self.device.as_ref();
        if let Some(confirmation) = device.and_then(|store| open.sign_confirmation(store.device()))
            && let Ok(aggregators) = self.begin_operation().await
        {
            (aggregators.post_confirmation(confirmation.to_bytes().into())).await;
        }
    }
}
