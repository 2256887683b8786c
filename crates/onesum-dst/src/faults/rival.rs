//! A proposer that asks for votes against the pending round's release or outcome, and ignores every lock.
//!
//! Aggregators on one ledger propose equal values, so they never test a replica's memory of its
//! votes. The rival never assembles a lock, so it can split ballots but cannot abort a round.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use onesum_enclave::message::{Reply, Request};
use onesum_log::{self as log, Ballot, Command, LogState};
use onesum_protocol::{AbortReason, Digest, Document, Hashable, Outcome, Round, Verdict, Vote};
use rand::seq::IndexedRandom;
use tokio_util::sync::CancellationToken;

use crate::cluster::Cluster;
use crate::network::{Host, sleep_randomly};

/// The time between two proposals, in milliseconds.
const PROPOSAL_INTERVAL_MS: Range<f64> = 20.0..600.0;
/// The share of proposals after which the rival opens the next ballot.
const NEW_BALLOT_SHARE: f64 = 0.05;

/// Runs until the future is dropped.
pub(super) async fn run_rival_proposer(cluster: &Arc<Cluster>) {
    let (mut state_digest, mut ballot) = (Digest::default(), Ballot::default());
    loop {
        sleep_randomly(PROPOSAL_INTERVAL_MS).await;
        let replica = cluster.replicas.choose(&mut rand::rng());
        let Some(certified) = replica.and_then(|replica| replica.get_original().read_state())
        else {
            continue;
        };
        if certified.state.digest() != state_digest {
            (state_digest, ballot) = (certified.state.digest(), Ballot::default());
        }
        if let Some(command) = build_command(cluster, &certified.state).await {
            let request = log::Request::CastVote {
                state_digest,
                ballot: ballot.clone(),
                command,
                lock: None,
            };
            collect_votes(cluster, request).await;
        }
        let request = log::Request::EndorseBallot {
            state_digest,
            previous: ballot.clone(),
        };
        if rand::random_bool(NEW_BALLOT_SHARE)
            && let Some(endorsements) = collect_votes(cluster, request).await
        {
            let number = ballot.number + 1;
            ballot = Ballot {
                number,
                endorsements,
            };
        }
    }
}

/// Returns a valid command that would abort the next round of `state`.
async fn build_command(cluster: &Arc<Cluster>, state: &LogState) -> Option<Command> {
    let (&task_id, task) = state.tasks.first_key_value()?;
    let round = task.next_round;
    let Some(release) = task.release else {
        return Some(Command::Release {
            task_id,
            round,
            release: None,
        });
    };
    let verdict = Verdict::Aborted {
        reason: AbortReason::StorageLost,
        released: release.map(|release| release.members),
    };
    let described =
        Round::from_trusted_descriptor(cluster.get_trust().task.clone(), task.descriptors[0]);
    let (previous_digest, list_digest) = (task.last_outcome_digest, Digest::default());
    let outcome = Outcome::new(
        &described,
        previous_digest,
        Default::default(),
        list_digest,
        verdict,
    );
    Some(Command::Outcome {
        outcome: Box::new(outcome),
        seed_shares: collect_votes(cluster, log::Request::GetSeedShare { task_id, round }).await?,
    })
}

/// Sends `request` to every replica, and returns a quorum's votes if that many arrive.
async fn collect_votes(cluster: &Arc<Cluster>, request: log::Request) -> Option<Vec<Vote>> {
    let frame = Bytes::from(Request::Log(request).encode_call(cluster.trust_file.task.id().0));
    let request_vote = async |index| match call_replica(cluster, index, frame.clone()).await? {
        Reply::Log(log::Response(Ok(log::Reply::Vote(vote)))) => Some(vote),
        _ => None,
    };
    let replies = join_all((0..cluster.replicas.len()).map(request_vote)).await;
    let votes = Vec::from_iter(replies.into_iter().flatten());
    Some(
        votes
            .get(..cluster.plan.replica_set.quorum_size())?
            .to_vec(),
    )
}

/// Returns the reply, if it arrives.
pub(super) async fn call_replica(
    cluster: &Arc<Cluster>,
    index: usize,
    frame: Bytes,
) -> Option<Reply> {
    let (source, owner) = (Host::RivalProposer, cluster.clone());
    let effect = async move {
        let disconnected = CancellationToken::new();
        (owner.replicas[index].serve_call(&owner, source, &frame, &disconnected)).await
    };
    let result = (cluster.network).send_request(source, Host::Replica(index), effect);
    Reply::from_bytes(&result.await.flatten().ok()?).ok()
}
