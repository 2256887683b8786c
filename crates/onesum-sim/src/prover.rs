//! Proves a round's uploads before its intake time starts.
//!
//! A proof depends on the round's descriptor and keys. A round shows those while it awaits its
//! model, so the run assigns the model only once it has the proofs.

use std::collections::HashMap;
use std::sync::Arc;

use onesum_client::Client;
use onesum_protocol::{RoundNumber, SigningKey};
use tokio::sync::Barrier;
use tokio::time::{Instant, timeout};

use crate::phone::{Fleet, Preparer, ProvedUpload};
use crate::plan::PhonePlan;
use crate::schedule::{Opening, RoundPoller};
use crate::trainer::derive_model;
use crate::{Behavior, Shard, SimulationError};

pub(crate) struct AheadProver {
    pub trainer_key: SigningKey,
    /// The first rounds of several tasks wait here until all have their proofs.
    pub barrier: Option<Arc<Barrier>>,
}

impl AheadProver {
    /// Starts `number`, which must be open. Returns it with the proved uploads, by phone index.
    pub async fn start_round(
        &self,
        fleet: &Arc<Fleet>,
        client: &Client,
        poller: &RoundPoller,
        number: RoundNumber,
    ) -> Result<(Opening, HashMap<u32, ProvedUpload>), SimulationError> {
        let (scenario, started_at) = (&fleet.scenario, Instant::now());
        let mut round = client.fetch_open_round().await?.round;
        // Another aggregator may still offer the previous round.
        while round.number() < number {
            round = client.fetch_open_round().await?.round;
        }
        let model_digest = derive_model(scenario, number, Behavior::Reliable);
        let mut plans = PhonePlan::draw_shard(scenario, round.upload_size(), number, Shard::WHOLE);
        plans.retain(|plan| plan.has_regenerable_behavior());
        let prove_upload = |plan: PhonePlan| {
            let (phone_index, shared) = (plan.phone_index, fleet.clone());
            let round = (round.clone()).with_model(derive_model(scenario, number, plan.behavior));
            move || {
                (
                    phone_index,
                    Preparer::new(shared, round, plan).prove_ahead(),
                )
            }
        };
        let jobs = Vec::from_iter(plans.into_iter().map(prove_upload));
        let uploads = HashMap::from_iter(fleet.workers.run_all(jobs).await);
        tracing::info!(
            "proved {} uploads of round {number} in {:.0} s",
            uploads.len(),
            started_at.elapsed().as_secs_f64()
        );

        if let Some(barrier) = self
            .barrier
            .as_ref()
            .filter(|_| number == RoundNumber::FIRST)
        {
            barrier.wait().await;
        }
        (client.assign_model(number, model_digest, &self.trainer_key)).await?;
        let has_started = |opening: &Opening| opening.round >= number && opening.has_model;
        let time_limit = scenario.generator.get_timeout();
        let polling = poller.wait_for(|opening| Some(opening).filter(has_started));
        let opening =
            (timeout(time_limit, polling).await).map_err(|_| SimulationError::Timeout {
                round: number,
                awaited: "model",
                timeout: time_limit,
            })?;
        Ok((opening, uploads))
    }
}
