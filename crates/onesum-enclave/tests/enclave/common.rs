//! Deployments that the tests clone, and the requests that several of them send.

use std::ops::Range;
use std::sync::LazyLock;

use onesum_crypto::MaskedSum;
use onesum_enclave::message::{
    EpochId, Exclusion, LedgerMark, MAX_APPEND_COUNT, Refusal, Reply, Request, Watermark,
};
pub use onesum_enclave::testing::{Deployment, TestReplica, build_adoption};
use onesum_log::{Ballot, Command, Response, RosterChange};
use onesum_protocol::{
    BatchReply, CertifiedBatch, Digest, Hashable, MAX_BATCH_SIZE, MemberList, MemberSet,
    ModelDigest, Outcome, Release, Roster, Round, RoundNumber, Signed, Submission, SumBinding,
    UploadView, Verdict,
};

pub const ROUND: RoundNumber = RoundNumber::FIRST;
pub const MODEL: ModelDigest = ModelDigest([7; 32]);
pub const MAX_CLIENTS: u32 = 1_002;

/// Four voters after their genesis.
pub static FOUR: LazyLock<Deployment> = LazyLock::new(|| start_deployment(4));

/// Six voters after their genesis.
pub static SIX: LazyLock<Deployment> = LazyLock::new(|| start_deployment(6));

/// 999 members of [`ROUND`] in [`FOUR`], and then four batches of one member.
pub static MEMBERS: LazyLock<Members> = LazyLock::new(|| {
    let ranges = [0..999, 999..1_000, 1_000..1_001, 1_001..1_002, 1_002..1_003];
    Members::certify(&FOUR, fetch_round(&FOUR, ROUND), &ranges)
});

/// [`FOUR`] with the first 1,000 of [`MEMBERS`] at every replica.
pub static FED: LazyLock<Deployment> = LazyLock::new(|| {
    let mut deployment = FOUR.clone();
    for replica in &mut deployment.replicas {
        MEMBERS.feed_replica(replica, 0..1_000);
    }
    deployment
});

/// The release of the members of [`FED`].
pub static RELEASE: LazyLock<Release> =
    LazyLock::new(|| describe_release(&FED.replicas[0], ROUND, MEMBERS.get_set(1_000)));

/// [`FED`] after it has decided [`RELEASE`].
pub static RELEASED: LazyLock<Deployment> = LazyLock::new(|| {
    let mut deployment = FED.clone();
    deployment.decide_command(build_release_command(Some(*RELEASE)));
    deployment
});

fn start_deployment(replica_count: u8) -> Deployment {
    Deployment::start(replica_count, |parameters| {
        parameters.max_clients = MAX_CLIENTS
    })
}

pub fn fetch_round(deployment: &Deployment, number: RoundNumber) -> Round {
    deployment.fetch_round(number).with_model(MODEL)
}

/// Certified batches of zero updates.
#[derive(Clone)]
pub struct Members {
    pub round: Round,
    pub batches: Vec<CertifiedBatch>,
    /// One for each range of devices.
    pub masked_sums: Vec<MaskedSum>,
}

impl Members {
    /// No batch spans two of `device_ranges`.
    pub fn certify(deployment: &Deployment, round: Round, device_ranges: &[Range<u64>]) -> Self {
        let (batches, masked_sums): (Vec<_>, _) = (device_ranges.iter())
            .map(|devices| (deployment.fixture).certify_cheap_batches(&round, devices.clone()))
            .unzip();
        Self {
            round,
            batches: batches.concat(),
            masked_sums,
        }
    }

    pub fn get_set(&self, member_count: usize) -> MemberSet {
        let mut list = MemberList::default();
        for entry in (self.batches.iter().flat_map(CertifiedBatch::list_entries)).take(member_count)
        {
            list.push(*entry).unwrap();
        }
        list.to_set()
    }

    /// Returns the batches that start within `members`.
    pub fn select_batches(&self, members: Range<usize>) -> Vec<CertifiedBatch> {
        let mut offset = 0;
        let is_selected = |batch: &&CertifiedBatch| {
            let start = offset;
            offset += batch.members.len();
            members.contains(&start)
        };
        self.batches.iter().filter(is_selected).cloned().collect()
    }

    pub fn build_append(&self, replica_index: u8, members: Range<usize>) -> Request {
        let (prefix, batches) = (self.get_set(members.start), self.select_batches(members));
        build_append(&self.round, replica_index, prefix, &batches)
    }

    #[track_caller]
    pub fn feed_replica(&self, replica: &mut TestReplica, members: Range<usize>) {
        let mut prefix = self.get_set(members.start);
        for batches in
            (self.select_batches(members.clone())).chunks(MAX_APPEND_COUNT / MAX_BATCH_SIZE)
        {
            let request = build_append(
                &self.round,
                replica.platform().replica_index,
                prefix,
                batches,
            );
            match replica.handle_request(&request) {
                Reply::Progress(progress) => prefix = progress,
                reply => panic!("expected the progress, got {reply:?}"),
            }
        }
        assert_eq!(prefix, self.get_set(members.end));
    }
}

pub fn build_append(
    round: &Round,
    replica_index: u8,
    prefix: MemberSet,
    batches: &[CertifiedBatch],
) -> Request {
    Request::AppendEntries {
        is_closed: false,
        task_id: round.task().id(),
        round: round.number(),
        prefix,
        batches: (batches.iter().map(|batch| batch.to_view(replica_index))).collect(),
    }
}

pub fn build_views(
    deployment: &Deployment,
    round: &Round,
    submissions: &[Submission],
    replica_index: u8,
) -> Vec<UploadView> {
    let parse_prefix = |submission| deployment.fixture.parse_prefix(round, submission);
    (submissions.iter().map(parse_prefix))
        .map(|prefix| prefix.to_view(replica_index))
        .collect()
}

pub fn build_sign_request(
    round: &Round,
    uploads: Vec<UploadView>,
    verifies_proofs: bool,
) -> Request {
    Request::SignBatch {
        task_id: round.task().id(),
        round: round.number(),
        model_digest: round.model_digest(),
        verifies_proofs,
        uploads,
    }
}

#[track_caller]
pub fn expect_batch_reply(replica: &TestReplica, request: &Request) -> BatchReply {
    match send_request(replica, request) {
        Reply::Batch(reply) => reply,
        reply => panic!("expected a batch reply, got {reply:?}"),
    }
}

/// Has the first two replicas verify `submissions`, and the rest of a quorum check their seeds.
pub fn certify_batch(
    deployment: &Deployment,
    round: &Round,
    submissions: &[Submission],
) -> CertifiedBatch {
    let replies = (deployment
        .replicas
        .iter()
        .zip(0..)
        .take(round.quorum_size()))
    .map(|(replica, index)| {
        let views = build_views(deployment, round, submissions, index);
        expect_batch_reply(replica, &build_sign_request(round, views, index < 2))
    });
    let members = (submissions.iter())
        .map(|upload| deployment.fixture.parse_prefix(round, upload).to_member());
    CertifiedBatch::assemble(round, members.collect(), &Vec::from_iter(replies)).unwrap()
}

#[track_caller]
pub fn describe_release(replica: &TestReplica, round: RoundNumber, members: MemberSet) -> Release {
    match send_request(replica, &build_describe_release(replica, round, members)) {
        Reply::Release { release, .. } => release,
        reply => panic!("expected a release, got {reply:?}"),
    }
}

pub fn build_describe_release(
    replica: &TestReplica,
    round: RoundNumber,
    members: MemberSet,
) -> Request {
    Request::DescribeRelease {
        task_id: replica.platform().trust.task.id(),
        round,
        members,
    }
}

/// Proposes `release` for [`ROUND`] of [`FOUR`].
pub fn build_release_command(release: Option<Release>) -> Command {
    Command::Release {
        task_id: FOUR.task_id(),
        round: ROUND,
        release,
    }
}

pub fn build_key_request(deployment: &Deployment, round: RoundNumber) -> Request {
    let task_id = deployment.task_id();
    Request::ReleaseKey { task_id, round }
}

/// Asks for a vote on `command` in ballot 0 of the latest state.
pub fn build_vote_request(deployment: &Deployment, command: Command) -> Request {
    Request::Log(onesum_log::Request::CastVote {
        state_digest: deployment.state().digest(),
        ballot: Ballot::default(),
        command,
        lock: None,
    })
}

/// Publishes `release` in the first round, with zero for the digests of its list and its result.
pub fn build_published(release: &Release) -> Outcome {
    let verdict = Verdict::Published {
        binding: SumBinding::V3 {
            row_sums_digest: release.row_sums_digest,
            rows_digest: Digest::default(),
        },
        sum_digest: Digest::default(),
    };
    let round = MEMBERS.round.clone().with_model(release.model_digest);
    Outcome::new(
        &round,
        Digest::default(),
        release.members,
        Digest::default(),
        verdict,
    )
}

/// Returns a watermark of `member_count` members.
pub fn sign_watermark(
    deployment: &Deployment,
    round: RoundNumber,
    member_count: u32,
) -> Signed<Watermark> {
    let watermark = Watermark {
        task_id: deployment.task_id(),
        round,
        members: MemberSet {
            count: member_count,
            root: Digest::default(),
        },
        generation: 0,
        exclusion: Exclusion::None,
    };
    Signed::sign(watermark, &deployment.fixture.receipt_key)
}

pub fn build_swap(
    epoch: EpochId,
    expected: Option<&Signed<Watermark>>,
    new: &Signed<Watermark>,
) -> Request {
    Request::SwapWatermark {
        epoch,
        mark_digest: None,
        expected: expected.map(|signed| signed.statement),
        new: new.clone(),
    }
}

pub fn sign_mark(sequence: u64, content_size: usize) -> Signed<LedgerMark> {
    let mark = LedgerMark {
        task_digest: Digest::default(),
        sequence,
        content: vec![1; content_size],
    };
    Signed::sign(mark, &FOUR.fixture.receipt_key)
}

pub fn build_mark_swap(
    epoch: EpochId,
    expected: Option<&Signed<LedgerMark>>,
    new: &Signed<LedgerMark>,
) -> Request {
    Request::SwapLedgerMark {
        task_id: FOUR.task_id(),
        epoch,
        expected: expected.map(|signed| signed.statement.clone()),
        new: new.clone(),
    }
}

/// Decides a roster in which each of `new_indexes` has a new replica, with new keys.
pub fn change_replicas(deployment: &mut Deployment, new_indexes: &[u8]) {
    let mut roster: Roster = deployment.state().state().roster.clone();
    let mut offers = Vec::new();
    for &index in new_indexes {
        let mut platform = deployment.replicas[0].platform().to_other_host(100 + index);
        platform.root_secret = onesum_enclave::testing::derive_root(100 + index);
        platform.platform_key = onesum_protocol::SigningKey::from_seed(&[200 + index; 32]);
        platform.replica_index = index;
        let voting_key = platform.root_secret.derive_voting_key();
        store_at(
            &mut roster.authorities.voting_keys,
            index,
            voting_key.public_key(),
        );
        store_at(
            &mut roster.platform_keys,
            index,
            platform.platform_key.public_key(),
        );
        let mut replica = TestReplica::start(platform).unwrap();
        offers.push(deployment.fetch_offer(&mut replica));
        store_at(&mut deployment.fixture.voting_keys, index, voting_key);
        store_at(&mut deployment.replicas, index, replica);
    }
    let proposal = deployment.state().state().propose_roster(&roster);
    for replica in &mut deployment.replicas {
        replica.set_permit(Some(proposal.digest()));
    }
    deployment.decide_command(Command::ChangeRoster(Box::new(RosterChange {
        roster,
        owner_votes: deployment.sign_proposal(&proposal),
        offers,
    })));
}

/// Replaces the item at `index`, or appends one.
fn store_at<T>(items: &mut Vec<T>, index: u8, item: T) {
    let index = usize::from(index);
    items.splice(index..items.len().min(index + 1), [item]);
}

/// Sends `request` to a clone of `replica`.
pub fn send_request(replica: &TestReplica, request: &Request) -> Reply {
    replica.clone().handle_request(request)
}

/// Also checks that the refusal changes neither the status nor the disk.
#[track_caller]
pub fn expect_refusal(replica: &TestReplica, request: &Request) -> Refusal {
    let mut before = replica.clone();
    // The first request of a start stores the state again.
    before.handle_request(&Request::Log(onesum_log::Request::GetState));
    let mut after = before.clone();
    let Reply::Refused(refusal) = after.handle_request(request) else {
        panic!(
            "expected a refusal, got {:?}",
            send_request(replica, request)
        );
    };
    assert_eq!(after.get_status(), before.get_status());
    assert!(after.platform().stored_state == before.platform().stored_state);
    refusal
}

pub fn is_accepted(reply: &Reply) -> bool {
    !matches!(reply, Reply::Refused(_) | Reply::Log(Response(Err(_))))
}

pub fn is_conflict(reply: &Reply) -> bool {
    matches!(
        reply,
        Reply::Log(Response(Err(onesum_log::Refusal::Conflict(_))))
    )
}
