//! Asks all replicas at once, and returns as soon as enough of them agree.

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use onesum_enclave::message::{Proof, Proposal, Refusal, Reply};
use onesum_protocol::{Certificate, QUORUM_SIZE, Statement, Vote};

use crate::error::Failures;
use crate::quorum::list_replicas;
use crate::{Quorum, QuorumError, ReplicaError};

/// Runs `ask_replica` for every replica until `required_count` of them return the same key.
/// Returns that key with each of those replicas' index and value, by ascending index.
///
/// It fails as soon as too few replicas remain, without waiting for them.
pub(crate) async fn gather_matching<K: PartialEq, V, F>(
    required_count: usize,
    ask_replica: impl Fn(u8) -> F,
) -> Result<(K, Vec<(u8, V)>), QuorumError>
where
    F: Future<Output = Result<(K, V), ReplicaError>>,
{
    let mut pending = ask_replicas(ask_replica);
    let mut groups: Vec<(K, Vec<(u8, V)>)> = Vec::new();
    let mut failures = Vec::new();
    while let Some((replica_index, result)) = pending.next().await {
        match result {
            Ok((key, value)) => {
                let position = groups.iter().position(|group| group.0 == key);
                let mut group =
                    position.map_or((key, Vec::new()), |index| groups.swap_remove(index));
                group.1.push((replica_index, value));
                if group.1.len() == required_count {
                    group.1.sort_by_key(|(replica_index, _)| *replica_index);
                    return Ok(group);
                }
                groups.push(group);
            }
            Err(error) => failures.push((replica_index, error)),
        }
        let largest_count = groups.iter().map(|group| group.1.len()).max();
        if largest_count.unwrap_or(0) + pending.len() < required_count {
            break;
        }
    }
    if groups.len() > 1 {
        let disagreement = ReplicaError::from_invalid("it differs from another replica's");
        let replies = groups.iter().flat_map(|group| &group.1);
        failures.extend(replies.map(|(replica_index, _)| (*replica_index, disagreement.clone())));
    }
    Err(Failures(failures).into())
}

impl Quorum {
    /// Collects a quorum of valid votes for one statement, each with an attachment.
    pub(crate) async fn gather_certificate<T: Statement + PartialEq, V, F>(
        &self,
        request_vote: impl Fn(u8) -> F,
    ) -> Result<(Certificate<T>, [V; QUORUM_SIZE]), QuorumError>
    where
        F: Future<Output = Result<(T, Vote, V), ReplicaError>>,
    {
        let request_valid_vote = |replica_index| {
            let reply = request_vote(replica_index);
            async move {
                let (statement, vote, attachment) = reply.await?;
                require_replica(vote.replica_index, replica_index)?;
                (vote.verify(&statement, self.task())).map_err(ReplicaError::from_invalid)?;
                Ok((statement, (vote, attachment)))
            }
        };
        let (statement, replies) = gather_matching(QUORUM_SIZE, request_valid_vote).await?;
        let (votes, attachments): (Vec<_>, Vec<_>) =
            replies.into_iter().map(|reply| reply.1).unzip();
        let certificate = Certificate::assemble(statement, votes);
        Ok((certificate.zip(attachments.try_into().ok())).expect("a quorum of replicas voted"))
    }

    /// Collects valid acknowledgements of `proposal` until three of them are consistent.
    pub(crate) async fn gather_proof<const PHASE: u8, F>(
        &self,
        proposal: Proposal,
        request_ack: impl Fn(u8) -> F,
    ) -> Result<Proof<PHASE>, Failures>
    where
        F: Future<Output = Result<Reply, ReplicaError>>,
    {
        let verify_reply = |replica_index, reply| {
            let Reply::Ack(ack) = reply else {
                return Err(ReplicaError::from_unexpected_reply());
            };
            require_replica(ack.vote.replica_index, replica_index)?;
            Proof::<PHASE>::verify_ack(proposal, &ack, self.task())
                .map_err(ReplicaError::from_invalid)?;
            Ok(ack)
        };
        let mut pending = ask_replicas(request_ack);
        let (mut acks, mut failures) = (Vec::new(), Vec::new());
        while acks.len() + pending.len() >= QUORUM_SIZE
            && let Some((replica_index, result)) = pending.next().await
        {
            match result.and_then(|reply| verify_reply(replica_index, reply)) {
                Ok(ack) => acks.push(ack),
                Err(error) => failures.push((replica_index, error)),
            }
            if let Some(proof) = Proof::assemble(proposal, &acks) {
                return Ok(proof);
            }
        }
        let superseded_acks = acks.iter().filter(|ack| ack.is_superseded(&acks));
        failures.extend(
            superseded_acks.map(|ack| (ack.vote.replica_index, Refusal::Superseded.into())),
        );
        Err(Failures(failures))
    }
}

/// Runs `ask_replica` for every replica, and yields each result with its replica index.
fn ask_replicas<F: Future>(
    ask_replica: impl Fn(u8) -> F,
) -> FuturesUnordered<impl Future<Output = (u8, F::Output)>> {
    list_replicas()
        .map(|index| ask_replica(index).map(move |result| (index, result)))
        .collect()
}

/// Checks that a link leads to the replica that it is configured for.
pub(crate) fn require_replica(actual_index: u8, expected_index: u8) -> Result<(), ReplicaError> {
    if actual_index != expected_index {
        return Err(ReplicaError::InvalidReply(format!(
            "it is from replica {actual_index}; check the order of enclave_urls"
        )));
    }
    Ok(())
}
