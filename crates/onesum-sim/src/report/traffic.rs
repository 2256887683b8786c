//! What the phones saw. Every figure adds up over rounds and shards.

use std::collections::BTreeMap;
use std::ops::AddAssign;
use std::time::Duration;

use derive_more::AddAssign;
use onesum_protocol::api::ErrorCode;
use serde::{Deserialize, Serialize};

use super::Distribution;
use super::cost::compute_ratio;
use crate::Behavior;
use crate::history::{AttemptResult, PhoneRecord, Reply, Request, Timestamp};

/// The generator has limited a run if it made one in this many phones late.
const LATE_PHONE_DIVISOR: u64 = 1_000;

/// Counts and distributions over phones.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, AddAssign)]
pub struct Traffic {
    /// The scheduled phones, by script.
    pub behaviors: Counts<Behavior>,
    /// The scheduled phones, by how their attempt ended.
    pub endings: Counts<AttemptResultKind>,
    /// The phones whose upload was refused as invalid or for its model, by script.
    #[serde(default)]
    pub rejected: Counts<Behavior>,
    /// The faulty phones that were receipted or listed. Any fails the run.
    #[serde(default)]
    pub accepted_faulty_count: u64,
    /// The phones in the member list.
    pub member_count: u64,
    /// The members that vanished without seeing a receipt.
    pub vanished_member_count: u64,
    /// The honest phones that did not drop out and whose upload was due before the deadline, apart
    /// from the generator's lag.
    pub on_time: ReceiptShare,
    /// Those of them with an uplink in the slowest tenth.
    pub on_time_slowest_decile: ReceiptShare,
    /// The phones of `on_time` that have no receipt, that the generator's lag made late, and that the service
    /// had not refused as `overloaded` before the deadline.
    pub late_from_lag_count: u64,
    /// Every request.
    pub request_count: u64,
    /// The error replies, by code.
    pub problems: Counts<ErrorCode>,
    /// The requests without a complete reply, scripted ones included.
    pub unanswered_count: u64,
    /// The uploads that continued from an offset.
    pub resumed_count: u64,
    /// The body bytes of all uploads.
    pub sent_bytes: u64,
    /// The part of `sent_bytes` that a phone had sent before, apart from duplicates and misbehavior.
    pub resent_bytes: u64,
    /// The members that downloaded the sum and checked its digest and their inclusion.
    pub download_count: u64,
    /// The bytes of all downloaded documents other than models.
    pub downloaded_bytes: u64,
    /// What the phones that downloaded the model received for it.
    #[serde(default)]
    pub model_bytes: PhoneBytes,
    /// The part of `downloaded_bytes` of the members that made the routine check.
    #[serde(default)]
    pub routine_check_bytes: PhoneBytes,
    /// The part of `downloaded_bytes` of the members that made the full check.
    #[serde(default)]
    pub full_check_bytes: PhoneBytes,
    /// From the first last byte that was not refused as `overloaded` to the first receipt, also if
    /// the script then lost that reply.
    pub last_byte_to_receipt: Distribution,
    /// From a receipted phone's first upload to its first that was not refused as `overloaded`.
    #[serde(default)]
    pub admission_wait: Distribution,
    /// From a phone's first request until it holds a receipt, less its preparation and its upload's
    /// time at its link's speed.
    #[serde(default)]
    pub excess_wait: Distribution,
    /// The same, of the phones with an uplink in the slowest tenth.
    #[serde(default)]
    pub excess_wait_slowest_decile: Distribution,
    /// The CPU time to mask, prove and sign, of the phones that run the unmodified client.
    pub prepare_cpu: Distribution,
    /// The CPU time of the phone check, of the phones that opened the commitment.
    pub check_cpu: Distribution,
    /// How long uploads waited for the generator.
    pub upload_lag: Distribution,
    /// How long downloads waited for the generator.
    pub download_lag: Distribution,
}

/// An [`AttemptResult`] without its details.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "see `AttemptResult`")]
pub enum AttemptResultKind {
    Receipted,
    #[serde(rename = "vanished")]
    DroppedOut,
    Refused,
    Rejected,
    MissedRound,
    NotSelected,
    Failed,
}

/// A count per key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts<K: Ord>(pub BTreeMap<K, u64>);

impl<K: Ord> Counts<K> {
    /// Returns the count of `key`.
    pub fn get_count(&self, key: K) -> u64 {
        self.0.get(&key).copied().unwrap_or(0)
    }

    fn increment(&mut self, key: K) {
        *self.0.entry(key).or_default() += 1;
    }
}

impl<K: Ord> Default for Counts<K> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<K: Ord> AddAssign for Counts<K> {
    fn add_assign(&mut self, other: Self) {
        for (key, count) in other.0 {
            *self.0.entry(key).or_default() += count;
        }
    }
}

/// The bytes that a group of phones has transferred.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, AddAssign)]
pub struct PhoneBytes {
    /// The size of the group.
    pub phone_count: u64,
    /// The bytes of all its phones.
    pub byte_count: u64,
}

impl PhoneBytes {
    /// Returns the bytes of one phone, unless the group is empty.
    pub fn compute_mean(self) -> Option<u64> {
        self.byte_count.checked_div(self.phone_count)
    }

    fn add_phone(&mut self, byte_count: u64) {
        self.phone_count += u64::from(byte_count > 0);
        self.byte_count += byte_count;
    }
}

/// How many phones of a group hold a receipt.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ReceiptShare {
    /// The size of the group.
    pub phone_count: u64,
    /// Its phones that hold a receipt.
    pub receipted_count: u64,
    /// Their ratio, unless the group is empty.
    pub share: Option<f64>,
}

impl AddAssign for ReceiptShare {
    fn add_assign(&mut self, other: Self) {
        self.phone_count += other.phone_count;
        self.receipted_count += other.receipted_count;
        self.share = compute_ratio(self.receipted_count as f64, self.phone_count);
    }
}

impl Traffic {
    /// Adds one phone of a round that took uploads until `deadline`.
    pub fn add_phone(&mut self, record: &PhoneRecord, is_member: bool, deadline: Timestamp) {
        self.behaviors.increment(record.behavior);
        self.endings.increment(match record.attempt_result {
            AttemptResult::Receipted(_) => AttemptResultKind::Receipted,
            AttemptResult::DroppedOut => AttemptResultKind::DroppedOut,
            AttemptResult::Refused => AttemptResultKind::Refused,
            AttemptResult::Rejected => AttemptResultKind::Rejected,
            AttemptResult::MissedRound => AttemptResultKind::MissedRound,
            AttemptResult::NotSelected => AttemptResultKind::NotSelected,
            AttemptResult::Failed(_) => AttemptResultKind::Failed,
        });
        if record.attempt_result == AttemptResult::Rejected {
            self.rejected.increment(record.behavior);
        }
        let is_accepted = is_member || record.list_receipts().next().is_some();
        self.accepted_faulty_count += u64::from(is_accepted && record.behavior.is_faulty());
        self.member_count += u64::from(is_member);
        self.vanished_member_count +=
            u64::from(is_member && record.attempt_result == AttemptResult::DroppedOut);
        self.add_submission(record, deadline);
        self.add_exchanges(record);
        self.add_waits(record);
        if let Some(download) = &record.download {
            self.download_count += u64::from(download.error.is_none());
            self.download_lag
                .record(Duration::from_micros(download.lag_us));
            if let Some(cpu_us) = download.check_cpu_us {
                self.check_cpu.record(Duration::from_micros(cpu_us));
            }
        }
    }

    /// Whether so many phones were late because of the generator that the figures are not the service's.
    pub fn is_limited_by_generator(&self) -> bool {
        self.late_from_lag_count * LATE_PHONE_DIVISOR >= self.count_phones().max(1)
    }

    /// Returns the number of scheduled phones.
    pub fn count_phones(&self) -> u64 {
        self.behaviors.0.values().sum()
    }

    fn add_submission(&mut self, record: &PhoneRecord, deadline: Timestamp) {
        self.upload_lag.record(Duration::from_micros(record.lag_us));
        if let Some(cpu_us) = record.prepare_cpu_us {
            self.prepare_cpu.record(Duration::from_micros(cpu_us));
        }
        if record.behavior.is_dropout()
            || record.behavior.is_faulty()
            || record.attempt_result == AttemptResult::NotSelected
        {
            return;
        }
        if record.due.0.saturating_sub(record.lag_us) > deadline.0 {
            return;
        }
        let is_receipted = matches!(record.attempt_result, AttemptResult::Receipted(_));
        let phone = ReceiptShare {
            phone_count: 1,
            receipted_count: is_receipted.into(),
            share: None,
        };
        self.on_time += phone;
        if record.is_in_slowest_decile {
            self.on_time_slowest_decile += phone;
        }
        let refusal = Some(Reply::Problem(ErrorCode::Overloaded));
        let was_refused =
            (record.exchanges.iter()).any(|one| one.reply == refusal && one.end <= deadline);
        self.late_from_lag_count +=
            u64::from(record.due > deadline && !is_receipted && !was_refused);
    }

    fn add_exchanges(&mut self, record: &PhoneRecord) {
        let (mut model_bytes, mut result_bytes) = (0, 0);
        for exchange in &record.exchanges {
            self.request_count += 1;
            match exchange.reply {
                None => self.unanswered_count += 1,
                Some(Reply::Problem(code)) => self.problems.increment(code),
                Some(Reply::Document(_, size) | Reply::Range(size)) => match exchange.request {
                    Request::Model => model_bytes += size,
                    _ => result_bytes += size,
                },
                Some(_) => {}
            }
            if let Request::Upload(upload) = exchange.request {
                self.resumed_count += u64::from(upload.offset > 0);
            }
        }
        self.downloaded_bytes += result_bytes;
        self.model_bytes.add_phone(model_bytes);
        match record
            .download
            .as_ref()
            .map(|download| download.check_cpu_us)
        {
            Some(Some(_)) => self.full_check_bytes.add_phone(result_bytes),
            Some(None) => self.routine_check_bytes.add_phone(result_bytes),
            None => {}
        }

        let sent_bytes: u64 = record.list_uploads().map(|upload| upload.sent_bytes).sum();
        let distinct_bytes = record
            .list_uploads()
            .map(|upload| upload.offset + upload.sent_bytes)
            .max();
        self.sent_bytes += sent_bytes;
        if record.behavior != Behavior::SendsDuplicate && !record.behavior.is_misbehaving() {
            self.resent_bytes += sent_bytes.saturating_sub(distinct_bytes.unwrap_or(0));
        }
    }

    /// Adds the waits of a phone that was sent a receipt.
    fn add_waits(&mut self, record: &PhoneRecord) -> Option<()> {
        let exchanges = record.exchanges.iter();
        let receipts = (exchanges.clone())
            .filter(|exchange| matches!(exchange.reply, Some(Reply::Receipt(_))));
        let first_receipt = receipts.map(|exchange| exchange.end).min()?;
        let uploads = exchanges
            .clone()
            .filter_map(|exchange| match exchange.request {
                Request::Upload(progress) => Some((exchange, progress)),
                _ => None,
            });
        // `wrong_offset` answers an admission probe, after which the body may still be refused.
        let refusals =
            [ErrorCode::Overloaded, ErrorCode::WrongOffset].map(|code| Some(Reply::Problem(code)));
        let admitted =
            (uploads.clone()).filter(|(exchange, _)| !refusals.contains(&exchange.reply));

        if let AttemptResult::Receipted(end) = record.attempt_result {
            let start = exchanges.map(|exchange| exchange.start).min()?;
            let wait = (end.measure_since(start))
                .saturating_sub(Duration::from_micros(record.own_time_us));
            self.excess_wait.record(wait);
            if record.is_in_slowest_decile {
                self.excess_wait_slowest_decile.record(wait);
            }
        }
        let first_upload = uploads.map(|(exchange, _)| exchange.start).min()?;
        let admission = admitted.clone().map(|(exchange, _)| exchange.start).min()?;
        self.admission_wait
            .record(admission.measure_since(first_upload));
        let last_byte = admitted.filter_map(|(_, upload)| upload.last_byte).min()?;
        self.last_byte_to_receipt
            .record(first_receipt.measure_since(last_byte));
        Some(())
    }
}

/// Returns the most upload requests that were open at once.
pub(crate) fn count_peak_uploads(records: &[PhoneRecord]) -> u64 {
    let exchanges = records.iter().flat_map(|record| &record.exchanges);
    let uploads = exchanges.filter(|exchange| matches!(exchange.request, Request::Upload(_)));
    crate::overlap::compute_peak_weight(uploads.map(|exchange| (exchange.start..exchange.end, 1)))
        as u64
}
