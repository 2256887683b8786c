//! The requests that one replica handles in a whole round, each with the state that it met.

use std::sync::LazyLock;

use onesum_enclave::message::{Exclusion, Reply, Request, Watermark};
use onesum_enclave::testing::{Deployment, TestReplica, build_adoption};
use onesum_log::{Ballot, CertifiedState, Command};
use onesum_protocol::{Digest, MemberSet, RoundNumber, Signed};
use onesum_quorum::testing::build_outcome;

/// The exchanges of replica 0, from its genesis to a recovery after its first outcome.
pub static EXCHANGES: LazyLock<Vec<Exchange>> = LazyLock::new(|| record_round().exchanges);

/// A deployment, and each certified state that it has had.
pub static HISTORY: LazyLock<(Deployment, Vec<CertifiedState>)> = LazyLock::new(|| {
    let recorder = record_round();
    (recorder.deployment, recorder.states)
});

/// One request and its reply.
pub struct Exchange {
    /// The replica before the request.
    pub replica: TestReplica,
    pub request: Request,
    pub reply: Reply,
}

impl Exchange {
    /// Encodes the request for the replica's deployment.
    pub fn encode_call(&self) -> Vec<u8> {
        (self.request).encode_call(self.replica.platform().trust.task.id().0)
    }
}

struct Recorder {
    deployment: Deployment,
    exchanges: Vec<Exchange>,
    states: Vec<CertifiedState>,
}

impl Recorder {
    fn record_request(&mut self, request: Request) -> Reply {
        let replica = self.deployment.replicas[0].clone();
        let reply = self.deployment.replicas[0].handle_request(&request);
        self.exchanges.push(Exchange {
            replica,
            request,
            reply: reply.clone(),
        });
        reply
    }

    fn record_decision(&mut self, command: Command) {
        self.record_request(Request::Log(onesum_log::Request::CastVote {
            state_digest: self.deployment.state().digest(),
            ballot: Ballot::default(),
            command: command.clone(),
            lock: None,
        }));
        self.record_change(|deployment| deployment.decide_command(command));
    }

    /// Records how replica 0 would adopt the state after `change`.
    fn record_change(&mut self, change: impl FnOnce(&mut Deployment)) {
        let mut next = self.deployment.clone();
        change(&mut next);
        self.states.push(next.state().certified().clone());
        self.record_request(build_adoption(next.state().certified()));
        self.deployment = next;
    }
}

fn record_round() -> Recorder {
    let deployment = Deployment::start(4, |parameters| parameters.max_clients = 1_001);
    let (fixture, task_id) = (deployment.fixture.clone(), deployment.task_id());
    let (round, epoch) = (RoundNumber::FIRST, deployment.epoch());
    let verified_round = deployment.fetch_round(round);
    let recipient = Box::new(deployment.fetch_announcement(round).round_keys.remove(1));
    let catch_up = deployment.replicas[0].build_catch_up(&deployment.replicas[1..]);
    let mut recorder = Recorder {
        states: vec![deployment.state().certified().clone()],
        deployment,
        exchanges: Vec::new(),
    };
    let upload = fixture.prepare(&verified_round, 0, &[7]);
    let view = fixture.parse_prefix(&verified_round, &upload).to_view(0);
    let (model_digest, members) = (verified_round.model_digest(), vec![view.member.clone()]);
    let watermark = Watermark {
        task_id,
        round,
        members: MemberSet::default(),
        generation: 0,
        exclusion: Exclusion::All,
    };
    for request in [
        catch_up,
        Request::DescribeRound { task_id, round },
        Request::SignBatch {
            task_id,
            round,
            model_digest,
            verifies_proofs: true,
            uploads: vec![view],
        },
        Request::ForwardSeeds {
            task_id,
            round,
            model_digest,
            recipient,
            members: members.clone(),
        },
        Request::CheckSeeds {
            task_id,
            round,
            model_digest,
            members,
        },
        Request::SwapWatermark {
            epoch,
            mark_digest: None,
            expected: None,
            new: Signed::sign(watermark, &fixture.receipt_key),
        },
        Request::GetStatus {
            challenge: Digest::default(),
        },
    ] {
        recorder.record_request(request);
    }

    // Only the last batch, of one member, is recorded.
    let batches = [0..999, 999..1_000]
        .map(|devices| fixture.certify_cheap_batches(&verified_round, devices).0);
    let mut members = MemberSet::default();
    for batch in batches.concat() {
        let build_append = |index| Request::AppendEntries {
            is_closed: false,
            task_id,
            round,
            prefix: members,
            batches: vec![batch.to_view(index)],
        };
        if batch.members.len() == 1 {
            recorder.record_request(build_append(0));
        }
        let replies = (recorder.deployment.replicas.iter_mut().zip(0..))
            .map(|(replica, index)| replica.handle_request(&build_append(index)));
        let Some(Reply::Progress(progress)) = Vec::from_iter(replies).pop() else {
            panic!("the batch is refused");
        };
        members = progress;
    }
    let Reply::Release { release, .. } = recorder.record_request(Request::DescribeRelease {
        task_id,
        round,
        members,
    }) else {
        panic!("the members have no release");
    };
    recorder.record_decision(Command::Release {
        task_id,
        round,
        release: Some(release),
    });
    recorder.record_request(Request::ReleaseKey { task_id, round });
    let outcome = build_outcome(&release, Digest::default());
    recorder.record_decision(recorder.deployment.build_outcome_command(outcome));
    let offer = (recorder.deployment)
        .fetch_offer(&mut recorder.deployment.replicas[3].start_replacement(1));
    recorder.record_decision(Command::Join(Box::new(offer)));
    let base = recorder.deployment.to_recovery_base(&[3]);
    let link_request = recorder.deployment.prepare_link(base.clone(), 1);
    recorder.record_request(Request::Log(onesum_log::Request::SignLink(Box::new(
        link_request,
    ))));
    recorder.record_change(|deployment| deployment.begin_log(base, 1));
    recorder
}
