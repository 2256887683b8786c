//! The HTTP API of an honest aggregator.

use std::collections::HashMap;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use http::header::{CONTENT_LENGTH, RANGE};
use http::{Method, Request};
use onesum_client::BodyStream;
use onesum_protocol::api::{
    CURRENT_ROUND_PATH, CurrentRound, ENTRY_HEADER, EPOCHS_PATH, ErrorCode, MODEL_HEADER,
    OFFSET_HEADER, Problem, WITNESS_PATH, decode_base64, encode_base64,
};
use onesum_protocol::testing::Fixture;
use onesum_protocol::{
    Certificate, DeviceId, Digest, Document, Entry, Hashable, MemberList, ModelAssignment,
    ModelDigest, Outcome, Round, RoundNumber, Signed, UploadPrefix, Witness,
};
use tokio::time::Instant;

use super::{Mock, get_published_round};

pub const ROUND_DURATION: Duration = Duration::from_secs(600);

/// A status and a body.
pub type Reply = (u16, Vec<u8>);

pub struct State {
    /// Rounds follow each other from this instant on.
    started_at: Instant,
    skipped_time: Duration,
    first_round: RoundNumber,
    /// Changes every descriptor, as another start of a copy of the deployment does.
    pub ratchet_id: u8,
    /// The bodies of the requests to `/witness`.
    pub witnesses: Vec<Witness>,
    /// Asks devices for a confirmation, whose request gets `not_found`.
    pub confirmation_nonce: Option<Digest>,
    pub upload_group_count: Option<NonZeroU32>,
    pub members: HashMap<(RoundNumber, DeviceId), Entry>,
    /// The partial body at each node.
    pub prefixes: HashMap<(usize, Digest), Vec<u8>>,
    pub models: HashMap<RoundNumber, ModelDigest>,
    pub results: HashMap<RoundNumber, (Outcome, MemberList, Vec<u8>)>,
}

impl State {
    pub fn new(first_round: RoundNumber) -> Self {
        Self {
            started_at: Instant::now(),
            skipped_time: Duration::ZERO,
            first_round,
            ratchet_id: 0,
            witnesses: Vec::new(),
            confirmation_nonce: None,
            upload_group_count: None,
            members: HashMap::new(),
            prefixes: HashMap::new(),
            models: HashMap::new(),
            results: HashMap::new(),
        }
    }

    fn locate_open_round(&self) -> (RoundNumber, Duration) {
        let elapsed = self.started_at.elapsed() + self.skipped_time;
        let closed_count = elapsed.as_secs() / ROUND_DURATION.as_secs();
        let remaining = ROUND_DURATION * (closed_count as u32 + 1) - elapsed;
        (self.first_round.advance_by(closed_count), remaining)
    }
}

impl Mock {
    /// Moves the service's clock to `remaining` before the open round's deadline.
    pub fn set_remaining_time(&self, remaining: Duration) {
        let mut state = self.state.lock();
        let (_, old_remaining) = state.locate_open_round();
        state.skipped_time += old_remaining - remaining;
    }

    pub fn close_round(&self) {
        self.set_remaining_time(Duration::ZERO);
    }

    /// Closes the open round, and serves its abort.
    pub fn abort_round(&self) -> Outcome {
        let (number, _) = self.state.lock().locate_open_round();
        let previous_digest = match self.fixture.trust.task.epoch() {
            Some(epoch) if epoch.first_round == number => epoch.get_previous_digest(),
            _ => (self.find_last_outcome().as_ref()).map_or_else(Digest::default, Outcome::digest),
        };
        let (round, mut members) = (self.derive_round(number), MemberList::default());
        for (&(member_round, _), &entry) in &self.state.lock().members {
            if member_round == number {
                members.push(entry).unwrap();
            }
        }
        let outcome = (self.fixture).build_aborted_outcome(&round, previous_digest, &members);
        (self.state.lock().results).insert(number, (outcome, members, Vec::new()));
        self.close_round();
        outcome
    }

    /// Returns the service after a recovery whose gap follows the outcome of `last_round`. It keeps
    /// every result.
    pub fn recover(&self, last_round: u64, recovery_count: u32) -> Arc<Self> {
        self.append_link(last_round, |last| {
            self.fixture.recover(last, recovery_count)
        })
    }

    /// Returns the service after the link that `append` creates after the outcome of `last_round`.
    pub fn append_link(
        &self,
        last_round: u64,
        append: impl FnOnce(Option<&Outcome>) -> Fixture,
    ) -> Arc<Self> {
        let results = self.state.lock().results.clone();
        let mut next = Self::with_fixture(append(
            results.get(&RoundNumber(last_round)).map(|(last, ..)| last),
        ));
        let certify = |&(outcome, ..): &(Outcome, _, _)| self.certify_outcome(outcome);
        Arc::get_mut(&mut next).unwrap().earlier_certificates =
            results.values().map(certify).collect();
        let mut state = next.state.lock();
        (state.first_round, state.results) =
            (state.first_round.max(RoundNumber(last_round + 1)), results);
        drop(state);
        next
    }

    fn certify_outcome(&self, outcome: Outcome) -> Certificate<Outcome> {
        let earlier = (self.earlier_certificates.iter()).find(|one| one.statement == outcome);
        earlier
            .cloned()
            .unwrap_or_else(|| self.fixture.certify(outcome))
    }

    fn find_last_outcome(&self) -> Option<Outcome> {
        let state = self.state.lock();
        let (open_round, _) = state.locate_open_round();
        let outcomes = state.results.values().map(|&(outcome, ..)| outcome);
        (outcomes.filter(|outcome| outcome.round() < open_round)).max_by_key(Outcome::round)
    }

    pub fn count_members(&self) -> usize {
        self.state.lock().members.len()
    }

    /// Serves the aborted round 1 and the published round 2.
    pub fn publish_results(&self) {
        let round = get_published_round().clone();
        self.state.lock().results.extend([
            (
                RoundNumber(1),
                (round.previous, MemberList::default(), Vec::new()),
            ),
            (RoundNumber(2), (round.outcome, round.members, round.result)),
        ]);
    }

    pub async fn serve(&self, node: usize, request: Request<Option<BodyStream>>) -> Reply {
        self.route(node, request)
            .await
            .unwrap_or_else(|problem| encode_problem(&problem))
    }

    async fn route(
        &self,
        node: usize,
        request: Request<Option<BodyStream>>,
    ) -> Result<Reply, Problem> {
        let (head, body) = request.into_parts();
        let get_header = |name: &str| head.headers.get(name).map(|value| value.to_str().unwrap());
        let base_path = self.fixture.trust.build_base_path().unwrap();
        let path = head.uri.path().strip_prefix(&base_path).unwrap_or_default();
        match (head.method.as_str(), path) {
            ("GET", CURRENT_ROUND_PATH) => return Ok((200, self.describe_open_round())),
            ("GET", EPOCHS_PATH) => {
                return Ok((200, self.fixture.trust.task.to_chain().to_bytes()));
            }
            ("POST", WITNESS_PATH) => {
                let body = body.unwrap().next().await.unwrap().unwrap();
                let witness = Witness::from_bytes(&body).unwrap();
                witness.verify(&self.fixture.trust).unwrap();
                self.state.lock().witnesses.push(witness);
                return Ok((204, Vec::new()));
            }
            _ => {}
        }
        let segments: Vec<&str> = path.split('/').collect();
        let ["", "rounds", round, resource @ ..] = &segments[..] else {
            return Err(reject(ErrorCode::NotFound));
        };
        let round: RoundNumber = round.parse().unwrap();
        if self.fixture.trust.task.find_gap(round).is_some()
            && !self.state.lock().results.contains_key(&round)
        {
            return Err(reject(ErrorCode::RoundInGap));
        }
        let entry = get_header(ENTRY_HEADER).map(|text| decode_base64::<Entry>(text).unwrap());
        match resource {
            ["reservation"] => {
                let body = body.unwrap().next().await.unwrap().unwrap();
                let reservation = onesum_protocol::Reservation::from_bytes(&body).unwrap();
                reservation.verify(&self.fixture.trust.task, round)?;
                Ok((204, Vec::new()))
            }
            ["model"] => self.assign_model(&body.unwrap().next().await.unwrap().unwrap()),
            ["updates", _] if head.method == Method::PUT => {
                let model = get_header(MODEL_HEADER)
                    .map_or(ModelDigest::NONE, |text| text.parse().unwrap());
                if model != self.derive_round(round).model_digest() {
                    return Err(reject(ErrorCode::WrongModel));
                }
                let offset: usize =
                    get_header(OFFSET_HEADER).map_or(0, |text| text.parse().unwrap());
                let length: usize = get_header(CONTENT_LENGTH.as_str())
                    .unwrap()
                    .parse()
                    .unwrap();
                assert_eq!(offset + length, self.derive_round(round).upload_size());
                self.receive_update(node, round, entry.unwrap(), offset, body.unwrap())
                    .await
            }
            ["updates", device_id] => match self.find_member(round, device_id.parse().unwrap())? {
                Some(member) => Ok((200, self.fixture.sign_receipt(round, &member).to_bytes())),
                None => Err(self.report_prefix(ErrorCode::NoReceipt, node, entry)),
            },
            _ => self.serve_result(round, resource, get_header(RANGE.as_str())),
        }
    }

    fn derive_round(&self, round: RoundNumber) -> Round {
        let model = self.state.lock().models.get(&round).copied();
        let original = self.fixture.derive_round(round);
        let mut descriptor = *original.descriptor();
        descriptor.selection_seed[0] ^= self.state.lock().ratchet_id;
        Round::from_trusted_descriptor(self.fixture.trust.task.clone(), descriptor)
            .with_round_keys(original.round_keys().into())
            .with_model(model.unwrap_or_default())
    }

    fn assign_model(&self, body: &[u8]) -> Result<Reply, Problem> {
        let signed = Signed::<ModelAssignment>::from_bytes(body).unwrap();
        let &ModelAssignment {
            round,
            model_digest,
            ..
        } = signed.verify_assignment(&self.fixture.trust)?;
        if *self
            .state
            .lock()
            .models
            .entry(round)
            .or_insert(model_digest)
            != model_digest
        {
            return Err(reject(ErrorCode::ModelConflict));
        }
        Ok((204, Vec::new()))
    }

    pub fn describe_open_round(&self) -> Vec<u8> {
        let (round, remaining) = self.state.lock().locate_open_round();
        let confirmation_nonce = self.state.lock().confirmation_nonce;
        let upload_group_count = self.state.lock().upload_group_count;
        let current = CurrentRound {
            policy_version: 0,
            upload_group_count,
            confirmation_nonce,
            round,
            duration_ms: ROUND_DURATION.as_millis() as u64,
            remaining_ms: remaining.as_millis() as u64,
            announcement: encode_base64(&self.fixture.announce(&self.derive_round(round))),
            model_digest: self.derive_round(round).model_digest(),
            receipt_key: self.fixture.receipt_key.public_key(),
            last_outcome: (self.find_last_outcome())
                .map(|outcome| encode_base64(&self.certify_outcome(outcome))),
        };
        serde_json::to_vec(&current).unwrap()
    }

    async fn receive_update(
        &self,
        node: usize,
        round: RoundNumber,
        entry: Entry,
        offset: usize,
        mut body: BodyStream,
    ) -> Result<Reply, Problem> {
        let parameters = self.derive_round(round);
        parameters.validate_entry(&entry)?;
        if self.find_member(round, entry.device_id())?.is_none() {
            let key = (node, entry.header_digest);
            if self.state.lock().prefixes.entry(key).or_default().len() < offset {
                return Err(self.report_prefix(ErrorCode::WrongOffset, node, Some(entry)));
            }
            self.state
                .lock()
                .prefixes
                .get_mut(&key)
                .unwrap()
                .truncate(offset);
            while let Some(Ok(chunk)) = body.next().await {
                self.state
                    .lock()
                    .prefixes
                    .get_mut(&key)
                    .unwrap()
                    .extend(chunk);
            }
            if self.state.lock().prefixes[&key].len() < parameters.upload_size() {
                return Err(self.report_prefix(ErrorCode::IncompleteBody, node, Some(entry)));
            }
            let upload = self.state.lock().prefixes.remove(&key).unwrap();
            let (prefix, body) = upload.split_at(parameters.body_offset());
            let is_valid = UploadPrefix::parse(&parameters, &entry, prefix).is_ok_and(|prefix| {
                let mut validator = prefix.create_validator();
                validator.update(body);
                validator.finalize().is_ok()
            });
            if !is_valid {
                return Err(reject(ErrorCode::WrongDigest));
            }
        }
        if self
            .find_member(round, entry.device_id())?
            .is_some_and(|member| member != entry)
        {
            return Err(reject(ErrorCode::ConflictingUpdate));
        }
        self.state
            .lock()
            .members
            .insert((round, entry.device_id()), entry);
        Ok((200, self.fixture.sign_receipt(round, &entry).to_bytes()))
    }

    fn find_member(
        &self,
        round: RoundNumber,
        device_id: DeviceId,
    ) -> Result<Option<Entry>, Problem> {
        let state = self.state.lock();
        match state.members.get(&(round, device_id)) {
            None if round < state.locate_open_round().0 => Err(reject(ErrorCode::RoundClosed)),
            member => Ok(member.copied()),
        }
    }

    fn report_prefix(&self, code: ErrorCode, node: usize, entry: Option<Entry>) -> Problem {
        let state = self.state.lock();
        let prefix = entry.and_then(|entry| state.prefixes.get(&(node, entry.header_digest)));
        reject(code).with_received_bytes(prefix.map_or(0, Vec::len) as u64)
    }

    fn serve_result(
        &self,
        round: RoundNumber,
        resource: &[&str],
        range: Option<&str>,
    ) -> Result<Reply, Problem> {
        let state = self.state.lock();
        let (outcome, members, result) = state
            .results
            .get(&round)
            .ok_or_else(|| reject(ErrorCode::OutcomePending))?;
        let file = match resource {
            ["outcome"] => self.certify_outcome(*outcome).to_bytes(),
            ["sum"] => result.clone(),
            ["commitments", page_index] => {
                let round = self.fixture.derive_round(round);
                let page = &round.list_commitment_pages(members.count())
                    [page_index.parse::<usize>().unwrap()];
                let [start, end] = [page.start, page.end]
                    .map(|index| index as usize * round.commitment_record_size());
                let (header, records) = get_published_round().commitments.split_at(5);
                [header, &records[start..end]].concat()
            }
            ["members"] => members.to_bytes(),
            ["members", device_id] => {
                let proof = members.prove_inclusion(device_id.parse().unwrap());
                proof
                    .ok_or_else(|| reject(ErrorCode::NotMember))?
                    .to_bytes()
            }
            ["models", _] => return Err(reject(ErrorCode::ModelNotPublished)),
            _ => return Err(reject(ErrorCode::NotFound)),
        };
        let bounds = range.map(|range| {
            range
                .strip_prefix("bytes=")
                .unwrap()
                .split_once('-')
                .unwrap()
        });
        Ok(
            match bounds.map(|(first, last)| (first.parse().unwrap(), last.parse::<usize>())) {
                Some((first, Ok(last))) => (206, file[first..=last].to_vec()),
                Some((first, Err(_))) if first < file.len() => (206, file[first..].to_vec()),
                _ => (200, file),
            },
        )
    }
}

pub fn reject(code: ErrorCode) -> Problem {
    Problem::new(code, <&str>::from(code))
}

pub fn encode_problem(problem: &Problem) -> Reply {
    (problem.status, serde_json::to_vec(problem).unwrap())
}
