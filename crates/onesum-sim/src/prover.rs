//! Proves a round's uploads before its intake time starts.
//!
//! A proof depends on the round's descriptor and keys. A round shows those while it awaits its
//! model, so the first shard assigns the model only once it has its proofs.

use std::collections::HashMap;
use std::sync::Arc;

use futures::StreamExt;
use onesum_protocol::{RoundNumber, SigningKey};
use tokio::sync::Barrier;
use tokio::time::Instant;

use crate::SimulationError;
use crate::phone::{Preparer, ProvedUpload};
use crate::plan::PhonePlan;
use crate::round::RoundRunner;
use crate::schedule::Opening;
use crate::trainer::Trainer;

pub(crate) struct AheadProver {
    pub trainer_key: SigningKey,
    /// The first rounds of several tasks wait here until all have their proofs.
    pub barrier: Option<Arc<Barrier>>,
}

impl AheadProver {
    /// Starts `number`, which must be open. Returns it with the proved uploads, by phone index. If the first shard
    /// starts the round earlier, the remaining phones prove their uploads during the round.
    pub async fn start_round(
        &self,
        runner: &RoundRunner,
        number: RoundNumber,
    ) -> Result<(Opening, HashMap<u32, ProvedUpload>), SimulationError> {
        let (fleet, client, started_at) = (&runner.fleet, &runner.observer, Instant::now());
        let mut round = client.fetch_open_round().await?.round;
        // Another aggregator may still offer the previous round.
        while round.number() < number {
            round = client.fetch_open_round().await?.round;
        }
        let mut plans =
            PhonePlan::draw_shard(&fleet.scenario, round.upload_size(), number, runner.shard);
        plans.retain(|plan| plan.has_regenerable_behavior());
        let prove_upload = |plan: PhonePlan| {
            let (phone_index, shared) = (plan.phone_index, fleet.clone());
            let round =
                (round.clone()).with_model(fleet.models.derive_digest(number, plan.behavior));
            move || {
                (
                    phone_index,
                    Preparer::new(shared, round, plan).prove_ahead(),
                )
            }
        };
        let jobs = Vec::from_iter(plans.into_iter().map(prove_upload));
        let (trainer, mut uploads) = (Trainer::new(runner, &self.trainer_key), HashMap::new());
        let prove_and_start = async {
            let mut results = fleet.workers.run_all(jobs);
            while let Some((phone_index, upload)) = results.next().await {
                uploads.insert(phone_index, upload);
            }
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
            trainer.start_round(number).await
        };
        let opening = tokio::select! {
            opening = prove_and_start => opening?,
            opening = trainer.wait_for_start(number), if !runner.shard.is_first() => opening?,
        };
        Ok((opening, uploads))
    }
}
