//! What a history shows about one round, and the checks of that evidence against each other.
//!
//! The certified outcome and its member list are the reference. Everything else is held against them.

use std::collections::HashMap;

use onesum_crypto::compute_row_sums_digest;
use onesum_enclave::message::{Reply as ReplicaReply, Request as ReplicaRequest};
use onesum_log::{Command, Request as LogRequest, Response};
use onesum_protocol::api::ErrorCode;
use onesum_protocol::{
    AbortReason, Certificate, DeviceId, Digest, Document, Hashable, Outcome, Release, RoundNumber,
    Task, Verdict, VerifiedOutcome,
};

use super::acks::find_task_part;
use super::votes::VoteTally;
use super::{Coverage, Promise, Violation};
use crate::OutcomeKind;
use crate::audit::PlainSums;
use crate::discrepancy::{Discrepancy, check_exchange, check_phone};
use crate::history::{
    DocumentKind, Event, Exchange, Observation, PhoneRecord, ReplicaExchange, Reply,
    ServedDocument, Timestamp,
};

pub(super) struct RoundEvidence {
    round: RoundNumber,
    pub outcome: Option<VerifiedOutcome>,
    /// The certified list's devices and entry digests, in order.
    members: Option<Vec<(DeviceId, Digest)>>,
    pub is_sum_exact: bool,
    first_digests: HashMap<DocumentKind, Digest>,
    node_with_other_votes: Option<u16>,
    devices: HashMap<DeviceId, DeviceEvidence>,
    releases: VoteTally,
    outcomes: VoteTally,
    /// Only a history with the aggregators' own requests to the replicas has the true time.
    first_outcome_vote: Option<Timestamp>,
    /// Each release that was seen to be decided.
    decided_releases: Vec<Release>,
    /// The digest of the summed rows of each set whose sums a replica was seen to give out.
    unmasked_row_digests: Vec<Digest>,
    /// Each outcome that a replica was asked to vote for, and whether it did.
    outcome_requests: Vec<(Outcome, bool)>,
    /// Events that wait for the outcome or the member list.
    deferred: Vec<Event>,
    violations: Vec<Violation>,
}

/// One generator runs a phone and looks up its receipt, so these times are from one clock.
#[derive(Default)]
struct DeviceEvidence {
    listed_digest: Option<Digest>,
    has_record: bool,
    has_invalid_upload: bool,
    /// Whether an observer's lookup was answered with `invalid_upload`.
    is_reported_invalid: bool,
    first_receipt_end: Option<Timestamp>,
    last_denial_start: Timestamp,
    /// The first reply that the round has closed or filled up without the device.
    first_exclusion_end: Option<Timestamp>,
}

impl RoundEvidence {
    pub fn new(round: RoundNumber) -> Self {
        Self {
            round,
            outcome: None,
            members: None,
            is_sum_exact: false,
            first_digests: HashMap::new(),
            node_with_other_votes: None,
            devices: HashMap::new(),
            releases: VoteTally::default(),
            outcomes: VoteTally::default(),
            first_outcome_vote: None,
            decided_releases: Vec::new(),
            unmasked_row_digests: Vec::new(),
            outcome_requests: Vec::new(),
            deferred: Vec::new(),
            violations: Vec::new(),
        }
    }

    /// Checks a phone, an observation or a document, now or once its reference is known.
    pub fn add_event(&mut self, event: Event, task: &Task, sums: &PlainSums) {
        let count_references = |evidence: &Self| {
            usize::from(evidence.outcome.is_some()) + usize::from(evidence.members.is_some())
        };
        let known_count = count_references(self);
        let needed_count = match &event {
            Event::Document(document) => document.kind as usize,
            _ => 2,
        };
        if known_count < needed_count {
            return self.deferred.push(event);
        }
        match &event {
            Event::Document(document) => self.check_document(document, task, sums),
            Event::Phone(record) => self.check_record(record),
            Event::Observation(observation) => self.check_observation(observation),
            _ => {}
        }
        if count_references(self) > known_count {
            for event in std::mem::take(&mut self.deferred) {
                self.add_event(event, task, sums);
            }
        }
    }

    /// Counts the vote or the key with which a replica answered.
    pub fn add_replica_exchange(&mut self, exchange: &ReplicaExchange, task: &Task) {
        let ReplicaExchange { request, reply, .. } = exchange;
        let is_granted = matches!(reply, ReplicaReply::Log(Response(Ok(_))));
        match (request, reply) {
            (_, ReplicaReply::Release { release, .. }) => self.check_floor(release, task),
            (_, ReplicaReply::Key { row_sums, .. }) => {
                (self.unmasked_row_digests).push(Digest(compute_row_sums_digest(row_sums)));
            }
            (ReplicaRequest::Log(LogRequest::CastVote { command, .. }), _) => {
                match find_task_part(command, task.id()) {
                    Command::Release {
                        release: Some(release),
                        ..
                    } if is_granted => self.check_floor(release, task),
                    Command::Outcome { outcome, .. } => {
                        self.outcome_requests.push((**outcome, is_granted))
                    }
                    _ => {}
                }
            }
            (ReplicaRequest::Log(LogRequest::SignState(confirmation)), _) if is_granted => {
                match find_task_part(&confirmation.proposal.command, task.id()) {
                    Command::Release {
                        release: Some(release),
                        ..
                    } => self.add_decided_release(release),
                    Command::Outcome { outcome, .. } => {
                        let quorum_size = task.replica_set().quorum_size();
                        (self.outcomes).add_votes(
                            &**outcome,
                            [exchange.replica_index],
                            quorum_size,
                        );
                        keep_earliest(&mut self.first_outcome_vote, exchange.end);
                    }
                    _ => {}
                }
            }
            _ => {}
        }
    }

    pub fn add_decided_release(&mut self, release: &Release) {
        self.releases.mark_decided(release);
        if !self.decided_releases.contains(release) {
            self.decided_releases.push(*release);
        }
    }

    fn check_floor(&mut self, release: &Release, task: &Task) {
        let count = release.members.count;
        if count < task.for_round(self.round).parameters().min_member_count {
            self.report(
                Promise::P4,
                format!("a replica accepted a release of {count} members"),
            );
        }
    }

    pub fn add_certificate(&mut self, certificate: &Certificate<Outcome>, task: &Task) {
        let Ok(outcome) = certificate.verify(task) else {
            return self.report(Promise::History, "an outcome certificate is not authentic");
        };
        let signer_indexes = certificate.votes.iter().map(|vote| vote.signer_index);
        (self.outcomes).add_votes(outcome, signer_indexes, certificate.votes.len());
    }

    pub fn take_violations(&mut self) -> Vec<Violation> {
        std::mem::take(&mut self.violations)
    }

    /// Runs the checks that need all of the round's votes and lookups.
    pub fn check_conflicts(&mut self) {
        for conflict in self.releases.describe_conflicts("member sets") {
            self.report(Promise::P3, conflict);
        }
        for conflict in self.outcomes.describe_conflicts("outcomes") {
            self.report(Promise::P6, conflict);
        }
        self.check_releases();
        let refused_devices = self.list_devices(|_, device| {
            device.is_reported_invalid && device.has_record && !device.has_invalid_upload
        });
        for device_id in refused_devices {
            self.report_discrepancy(Err(Discrepancy::RefusedHonestDevice(device_id)));
        }
        self.check_denials();
    }

    /// Checks that no reply denies a receipt. Only a public abort may exclude a device that has one.
    fn check_denials(&mut self) {
        let denials = self.list_devices(|_, device| {
            (device.first_receipt_end).is_some_and(|end| end < device.last_denial_start)
        });
        for device_id in denials {
            let detail = format!(
                "device {device_id} had a receipt before its commit: a later lookup found none"
            );
            self.report(Promise::P1, detail);
        }
        let exclusions = self.list_devices(|_, device| {
            let ends = device.first_exclusion_end.zip(self.first_outcome_vote);
            device.first_receipt_end.is_some()
                && ends.is_some_and(|(exclusion, outcome)| exclusion < outcome)
        });
        for device_id in exclusions {
            let detail = format!(
                "device {device_id} got both a receipt and a final refusal before the outcome"
            );
            self.report(Promise::P1, detail);
        }
    }

    /// Checks that the outcome, and every vote for an abort, names what was released.
    fn check_releases(&mut self) {
        let outcome = self.outcome.as_ref().map(|outcome| *outcome.outcome());
        if let Some(outcome) = outcome {
            let (named, unnamed): (Vec<Release>, _) = (self.decided_releases.iter())
                .partition(|release| outcome.is_consistent_with(Some(release)));
            for release in unnamed {
                let count = release.members.count;
                let detail = format!(
                    "a release of {count} members was decided, which the outcome does not name"
                );
                self.report(Promise::P3, detail);
            }
            // An abort does not name its release's rows, so the history may lack them.
            let has_unknown_rows = named.is_empty()
                && matches!(
                    outcome.verdict,
                    Verdict::Aborted {
                        released: Some(_),
                        ..
                    }
                );
            let is_named = |digest: &Digest| {
                named
                    .iter()
                    .any(|release| release.row_sums_digest == *digest)
            };
            if !has_unknown_rows && !self.unmasked_row_digests.iter().all(is_named) {
                self.report(
                    Promise::P3,
                    "a replica gave out the key of a second set, which the outcome does not name",
                );
            }
        }
        if !self.unmasked_row_digests.is_sorted_by(Digest::eq) {
            self.report(Promise::P3, "the replicas gave out the keys of two sets");
        }
        if self
            .list_hidden_release_requests()
            .any(|is_granted| is_granted)
        {
            self.report(
                Promise::P3,
                "a replica voted for an abort that hides the release",
            );
        }
    }

    pub fn count_hostile_requests(&self, coverage: &mut Coverage) {
        coverage.hidden_release_request_count += self.list_hidden_release_requests().count() as u64;
    }

    /// Lists whether each request for a vote on an abort that hides the release was granted.
    fn list_hidden_release_requests(&self) -> impl Iterator<Item = bool> {
        let is_released = !self.decided_releases.is_empty();
        (self.outcome_requests.iter()).filter_map(move |(outcome, is_granted)| {
            (is_released && matches!(outcome.verdict, Verdict::Aborted { released: None, .. }))
                .then_some(*is_granted)
        })
    }

    /// Checks that the round was aborted only for a reason that the run gave it.
    pub fn check_verdict(&mut self, expected: OutcomeKind, has_lost_storage: bool) {
        let Some(outcome) = self.outcome.as_ref().map(|outcome| *outcome.outcome()) else {
            return;
        };
        let Some(reason) = outcome.verdict.abort_reason() else {
            return;
        };
        let promise = match reason {
            AbortReason::TooFewMembers if expected == OutcomeKind::Aborted => return,
            AbortReason::StorageLost if has_lost_storage => return,
            AbortReason::CommitmentMismatch => Promise::P9,
            _ => Promise::P2,
        };
        self.report(
            promise,
            format!("aborted with {} members: {reason}", outcome.members.count),
        );
    }

    /// Checks that every part of the round's result was served.
    pub fn check_completeness(&mut self) {
        let Some(outcome) = self.outcome.as_ref().map(|outcome| *outcome.outcome()) else {
            return self.report(Promise::P1, "no certified outcome was served");
        };
        if self.members.is_none() {
            self.report(Promise::P5, "the certified member list was never served");
        }
        if matches!(outcome.verdict, Verdict::Published { .. }) && !self.is_sum_exact {
            self.report(Promise::P5, "no correct sum was served");
        }
    }

    /// `is_recorded` says whether the history should hold a device's record.
    pub fn check_members_have_records(&mut self, is_recorded: impl Fn(DeviceId) -> bool) {
        let unknown_members = self.list_devices(|device_id, device| {
            device.listed_digest.is_some() && !device.has_record && is_recorded(device_id)
        });
        for device_id in unknown_members {
            self.report(
                Promise::P5,
                format!("device {device_id} is listed, but no phone has a record of it"),
            );
        }
    }

    fn check_document(&mut self, document: &ServedDocument, task: &Task, sums: &PlainSums) {
        let ServedDocument {
            kind, node, bytes, ..
        } = document;
        let digest = Digest::hash_bytes(bytes);
        match *self.first_digests.entry(*kind).or_insert(digest) == digest {
            true if self.has_accepted(*kind) => return,
            true => {}
            false if *kind == DocumentKind::Outcome && self.certifies_known_outcome(bytes) => {
                self.node_with_other_votes = Some(*node);
            }
            false => self.report_difference(*kind, *node),
        }
        let result = match kind {
            DocumentKind::Outcome => self.accept_outcome(bytes, task),
            DocumentKind::Members => self.accept_members(bytes),
            DocumentKind::Sum => self.accept_sum(bytes, sums),
        };
        if let Err(error) = result {
            self.report(
                Promise::P5,
                format!("the {kind} at URL {node} is invalid: {error}"),
            );
        }
    }

    fn certifies_known_outcome(&self, bytes: &[u8]) -> bool {
        let known = self.outcome.as_ref().map(VerifiedOutcome::outcome);
        Certificate::<Outcome>::from_bytes(bytes)
            .is_ok_and(|certificate| known == Some(&certificate.statement))
    }

    /// Checks that every node served the outcome with the same votes.
    pub fn check_certificate_votes(&mut self) {
        if let Some(node) = self.node_with_other_votes {
            self.report_difference(DocumentKind::Outcome, node);
        }
    }

    fn report_difference(&mut self, kind: DocumentKind, node: u16) {
        let detail = format!("the {kind} at URL {node} differs from the one served before");
        self.report(Promise::P6, detail);
    }

    fn has_accepted(&self, kind: DocumentKind) -> bool {
        match kind {
            DocumentKind::Outcome => self.outcome.is_some(),
            DocumentKind::Members => self.members.is_some(),
            DocumentKind::Sum => self.is_sum_exact,
        }
    }

    fn accept_outcome(&mut self, bytes: &[u8], task: &Task) -> VerificationResult {
        let certificate = Certificate::<Outcome>::from_bytes(bytes)?;
        let outcome = *certificate.verify(task)?;
        self.add_certificate(&certificate, task);
        if let Some(release) = outcome.to_release() {
            self.add_decided_release(&release);
            let count = release.members.count;
            if count < task.for_round(self.round).parameters().min_member_count {
                self.report(
                    Promise::P4,
                    format!("a sum of {count} members is certified"),
                );
            }
        }
        let verified = VerifiedOutcome::new(certificate, task, self.round)?;
        self.outcome.get_or_insert(verified);
        Ok(())
    }

    fn accept_members(&mut self, bytes: &[u8]) -> VerificationResult {
        let list = self.get_outcome().audit_members(bytes)?;
        let entries = list.entries().iter();
        let members: Vec<_> = entries
            .map(|entry| (entry.device_id(), entry.digest()))
            .collect();
        for &(device_id, digest) in &members {
            self.devices.entry(device_id).or_default().listed_digest = Some(digest);
        }
        self.members = Some(members);
        Ok(())
    }

    fn accept_sum(&mut self, bytes: &[u8], sums: &PlainSums) -> VerificationResult {
        let sum = self.get_outcome().verify_sum(bytes)?;
        let device_ids = self.members.iter().flatten().map(|member| member.0);
        let comparison = sums.check_sum(self.get_outcome().round(), device_ids, sum.values());
        let is_exact = comparison.is_ok();
        self.report_discrepancy(comparison);
        self.is_sum_exact |= is_exact;
        Ok(())
    }

    fn check_record(&mut self, record: &PhoneRecord) {
        let device = self.devices.entry(record.device_id).or_default();
        device.has_record = true;
        device.has_invalid_upload = record.behavior.sends_invalid_upload();
        (record.exchanges.iter()).for_each(|exchange| device.add_exchange(exchange));
        let listed_digest = device.listed_digest;
        self.report_discrepancy(check_phone(
            record,
            self.get_outcome().outcome(),
            listed_digest,
        ));
    }

    fn check_observation(&mut self, observation: &Observation) {
        let Observation {
            device_id,
            exchange,
            ..
        } = observation;
        let device = self.devices.entry(*device_id).or_default();
        device.add_exchange(exchange);
        device.is_reported_invalid |=
            exchange.reply == Some(Reply::Problem(ErrorCode::InvalidUpload));
        let listed_digest = device.listed_digest;
        let outcome = self.get_outcome().outcome();
        self.report_discrepancy(check_exchange(*device_id, exchange, outcome, listed_digest));
    }

    fn get_outcome(&self) -> &VerifiedOutcome {
        (self.outcome.as_ref()).expect("events that need the outcome are deferred")
    }

    fn list_devices(&self, predicate: impl Fn(DeviceId, &DeviceEvidence) -> bool) -> Vec<DeviceId> {
        let devices = self.devices.iter();
        let mut device_ids: Vec<_> = devices
            .filter_map(|(&device_id, device)| predicate(device_id, device).then_some(device_id))
            .collect();
        device_ids.sort_unstable();
        device_ids
    }

    fn report(&mut self, promise: Promise, detail: impl ToString) {
        (self.violations).push(Violation::new(promise, self.round, detail));
    }

    fn report_discrepancy(&mut self, result: Result<(), Discrepancy>) {
        let violation = result.map_err(|error| Violation::from_discrepancy(self.round, error));
        self.violations.extend(violation.err());
    }
}

type VerificationResult = Result<(), onesum_protocol::VerificationError>;

impl DeviceEvidence {
    fn add_exchange(&mut self, exchange: &Exchange) {
        match exchange.reply {
            Some(Reply::Receipt(_)) => keep_earliest(&mut self.first_receipt_end, exchange.end),
            Some(Reply::Problem(ErrorCode::RoundClosed | ErrorCode::RoundFull)) => {
                keep_earliest(&mut self.first_exclusion_end, exchange.end)
            }
            Some(Reply::Problem(ErrorCode::NoReceipt | ErrorCode::RoundNotOpen)) => {
                self.last_denial_start = self.last_denial_start.max(exchange.start);
            }
            _ => {}
        }
    }
}

fn keep_earliest(earliest: &mut Option<Timestamp>, time: Timestamp) {
    *earliest = Some(earliest.map_or(time, |earliest| earliest.min(time)));
}
