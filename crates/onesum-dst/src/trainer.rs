//! Assigns models with the real client, and checks the outcomes against what it was told.

use std::sync::Arc;
use std::time::Duration;

use onesum_client::ClientError;
use onesum_protocol::api::ErrorCode;
use onesum_protocol::{AbortReason, ModelDigest, Outcome, RoundNumber};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::client::create_client;
use crate::cluster::Cluster;
use crate::plan::PhonePlan;
use crate::trace;

/// The time between two requests for an open round that awaits its model.
pub const POLL_INTERVAL: Duration = Duration::from_millis(500);

pub struct Trainer {
    cluster: Arc<Cluster>,
    /// Also those of calls that have not ended.
    requested_models: Mutex<Vec<(RoundNumber, ModelDigest)>>,
    assignments: Mutex<Vec<Assignment>>,
}

struct Assignment {
    round: RoundNumber,
    model: ModelDigest,
    reply: AssignmentReply,
}

#[derive(Clone, Copy, strum::Display)]
#[strum(serialize_all = "snake_case")]
enum AssignmentReply {
    Accepted,
    ModelConflict,
    RoundClosed,
}

impl Trainer {
    pub fn new(cluster: Arc<Cluster>) -> Self {
        Self {
            cluster,
            requested_models: Mutex::default(),
            assignments: Mutex::default(),
        }
    }

    /// Assigns a model whenever the open round lacks one, also after a rollback.
    pub async fn assign_awaited_models(&self) -> ! {
        if !self.cluster.plan.has_models {
            std::future::pending::<()>().await;
        }
        loop {
            sleep(POLL_INTERVAL).await;
            let client = create_client(&self.cluster, PhonePlan::RELIABLE, None);
            if let Ok(open) = client.fetch_open_round().await
                && open.announced_model == ModelDigest::NONE
            {
                self.assign_model(open.round.number()).await;
            }
        }
    }

    /// In a task with models, assigns a new one to `round`, so that any two calls for one round conflict.
    pub async fn assign_model(&self, round: RoundNumber) {
        let cluster = &self.cluster;
        if !cluster.plan.has_models {
            return;
        }
        let model = ModelDigest(rand::random());
        self.requested_models.lock().push((round, model));
        let client = create_client(cluster, PhonePlan::RELIABLE, None);
        let result = client
            .assign_model(round, model, &cluster.fixture.trainer_key)
            .await;
        let reply = match &result {
            Ok(()) => AssignmentReply::Accepted,
            // A recovery has given the round up while the request was retried.
            Err(ClientError::RoundInGap(_)) if round < cluster.get_last_round() => {
                AssignmentReply::RoundClosed
            }
            Err(error) => match error.code() {
                Some(ErrorCode::ModelConflict) => AssignmentReply::ModelConflict,
                Some(ErrorCode::RoundClosed) if round < cluster.get_last_round() => {
                    AssignmentReply::RoundClosed
                }
                _ => {
                    return trace::record_violation(format!(
                        "the assignment for round {round} failed: {error}"
                    ));
                }
            },
        };
        trace::record_event(format_args!("model {model} for round {round}: {reply}"));
        trace::add_count(format!("model assignments: {reply}"), 1);
        self.assignments.lock().push(Assignment {
            round,
            model,
            reply,
        });
    }

    /// Requires `outcome` to certify the accepted model and no other.
    pub fn check_outcome(&self, outcome: &Outcome) {
        let (round, certified) = (outcome.round(), outcome.model_digest);
        let report = |detail: &str| {
            trace::record_violation(format!(
                "P10, round {round}: the outcome certifies model {certified}, {detail}"
            ))
        };
        let rollbacks = &self.cluster.rollbacks;
        let is_lost = outcome.verdict.abort_reason() == Some(AbortReason::StorageLost);
        for assignment in self
            .assignments
            .lock()
            .iter()
            .filter(|assignment| assignment.round == round)
        {
            let is_certified = assignment.model == certified;
            match (assignment.reply, is_certified) {
                (AssignmentReply::Accepted, true) if rollbacks.may_have_lost_log(round) => {
                    trace::add_count("model assignments kept across a rollback", 1)
                }
                // Such an abort lists nobody, so no update was trained on what it certifies.
                (AssignmentReply::Accepted, false) if is_lost => {}
                (AssignmentReply::Accepted, false) => report("but the trainer assigned another"),
                // A late request can reach a restored ledger after the trainer was refused.
                (AssignmentReply::ModelConflict | AssignmentReply::RoundClosed, true)
                    if !rollbacks.includes_ledger() =>
                {
                    report("whose assignment was refused")
                }
                _ => {}
            }
        }
        if certified == ModelDigest::NONE {
            if self.cluster.plan.has_models && outcome.members.count > 0 {
                report("but the round has members and the task has models");
            }
        } else if !self.requested_models.lock().contains(&(round, certified)) {
            report("which the trainer did not assign to it");
        }
        let is_published = outcome.verdict.abort_reason().is_none();
        trace::add_count(
            "rounds published with a model",
            u64::from(is_published && certified != ModelDigest::NONE),
        );
    }
}
