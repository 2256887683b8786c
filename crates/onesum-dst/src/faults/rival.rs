//! A proposer that asks for votes against the pending round's release, and ignores every lock.
//!
//! Aggregators on one ledger propose equal values, so they never test a replica's memory of its
//! votes. The rival never assembles a lock, so it can split ballots but cannot abort a round.

use std::ops::Range;
use std::sync::Arc;

use futures::future::join_all;
use onesum_enclave::message::{Ballot, Refusal, Reply, Request, Value, VoteRequest};
use onesum_protocol::{Certificate, Document, REPLICA_COUNT};
use tokio_util::sync::CancellationToken;

use crate::cluster::Cluster;
use crate::network::{Host, sleep_randomly};

/// The time between two proposals, in milliseconds.
const PROPOSAL_INTERVAL_MS: Range<f64> = 20.0..600.0;
/// The share of proposals after which the rival opens the next ballot.
const NEW_BALLOT_SHARE: f64 = 0.05;

/// Runs until the future is dropped.
pub(super) async fn run_rival_proposer(cluster: &Arc<Cluster>) {
    let mut request = VoteRequest::new(cluster.get_first_round(), Value::Release(None));
    loop {
        sleep_randomly(PROPOSAL_INTERVAL_MS).await;
        for reply in call_replicas(cluster, &Request::CastVote(Box::new(request.clone()))).await {
            if let Reply::Refused(Refusal::RoundFinished { next_round }) = reply {
                request = VoteRequest::new(next_round, request.value);
            }
        }
        if rand::random_bool(NEW_BALLOT_SHARE)
            && let Some(ballot) = open_next_ballot(cluster, &request.ballot).await
        {
            request.ballot = ballot;
        }
    }
}

async fn open_next_ballot(cluster: &Arc<Cluster>, ballot: &Ballot) -> Option<Ballot> {
    let replies = call_replicas(cluster, &Request::EndorseBallot(ballot.clone())).await;
    let votes = replies.into_iter().filter_map(|reply| match reply {
        Reply::Vote(vote) => Some(vote),
        _ => None,
    });
    let certificate = Certificate::assemble(ballot.to_successor(&cluster.get_trust().task), votes)?;
    Some(Ballot(Some(certificate)))
}

/// Returns the replies that arrive.
async fn call_replicas(cluster: &Arc<Cluster>, request: &Request) -> Vec<Reply> {
    let call_replica = async |index: usize| {
        let (source, frame, owner) = (
            Host::RivalProposer,
            request.encode_call(&cluster.get_trust().task),
            cluster.clone(),
        );
        let effect = async move {
            let disconnected = CancellationToken::new();
            (owner.replicas[index].serve_call(&owner, source, &frame, &disconnected)).await
        };
        let result = (cluster.network).send_request(source, Host::Replica(index), effect);
        Reply::from_bytes(&result.await.flatten().ok()?).ok()
    };
    let replies = join_all((0..REPLICA_COUNT).map(call_replica)).await;
    replies.into_iter().flatten().collect()
}
