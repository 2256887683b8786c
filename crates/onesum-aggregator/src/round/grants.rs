//! Decides one process's answers to the reservation requests of one round. It does no I/O.
//!
//! A grant is durable before it is given: the process's share in the ledger counts it and holds the round
//! for it. So all nodes together never exceed the quota, and no crash lets the round close too early.

use std::collections::HashMap;
use std::iter::zip;

use onesum_protocol::{DeviceId, UploadWindow};
use onesum_state::ledger::{Head, Hold, ProcessId, ReservationShare, Reservations};

use super::offers::Offer;

/// A process takes up to this fraction of its grants so far in advance. The writes thus grow with the
/// logarithm of the cohort, and the unused rest is small.
const ADVANCE_DIVISOR: u32 = 16;

/// It takes at most this fraction of its part of the free reservations in advance.
const FREE_DIVISOR: u32 = 4;

/// A verified request of a device that the round selects.
#[derive(Clone, Copy)]
pub(crate) struct GrantRequest {
    pub device_id: DeviceId,
    pub window: UploadWindow,
    /// Whether the device is below [`Cohort::get_sample_ppm`](super::cohort::Cohort::get_sample_ppm).
    pub is_sampled: bool,
    /// The devices with a request for this round in progress at this node, including this one.
    pub waiting_count: u32,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum GrantDecision {
    Grant,
    /// The round needs no further device, or ends before the window.
    Refuse,
    /// Write this record, and decide again whether or not it applied.
    Write(Reservations),
}

pub(crate) struct Grants {
    process: ProcessId,
    /// The last granted window of each device that has asked. A repeated request counts only once.
    devices: HashMap<DeviceId, Option<UploadWindow>>,
    grant_count: u32,
    sample_count: u32,
}

impl Grants {
    pub fn new(process: ProcessId) -> Self {
        Self {
            process,
            devices: HashMap::new(),
            grant_count: 0,
            sample_count: 0,
        }
    }

    /// Whether this process has granted `device_id` a window that ends no earlier than `window`. A grant is
    /// never withdrawn, so it holds even if the round needs no further device.
    pub fn has_granted(&self, device_id: DeviceId, window: UploadWindow) -> bool {
        let compute_ends = |window: UploadWindow| {
            [window.start_in_ms, window.start_offset_ms]
                .map(|start_ms| start_ms.saturating_add(window.length_ms))
        };
        (self.devices.get(&device_id).copied().flatten()).is_some_and(|granted| {
            zip(compute_ends(window), compute_ends(granted))
                .all(|(end_ms, granted_ms)| end_ms <= granted_ms)
        })
    }

    /// `offer` is that of the round in `head`.
    pub fn decide(&mut self, head: &Head, offer: &Offer, request: GrantRequest) -> GrantDecision {
        let stored = self.get_share(head, offer);
        let has_grant = matches!(self.devices.get(&request.device_id), Some(Some(_)));
        let has_advance = self.grant_count < stored.grant_count;
        let free_count = offer.cohort.count_free_reservations();
        // This bounds `devices`.
        if !offer.cohort.takes_reservations()
            || (offer.threshold_ppm == 0 && !has_grant && !has_advance)
        {
            return self.repeat_grant(request);
        }
        let hold = (offer.compute_hold(request.window))
            .filter(|_| has_grant || has_advance || free_count > 0);
        if request.is_sampled && !self.devices.contains_key(&request.device_id) {
            self.devices.insert(request.device_id, None);
            self.sample_count += 1;
        }
        let node_count = head.nodes.len().max(1) as u32;
        let mut share = stored;
        if let Some(hold) = hold.filter(|&hold| stored.hold.merge(hold) != stored.hold) {
            share.hold = stored.hold.merge(offer.pad_hold(hold));
        }
        if hold.is_some() && !has_grant && !has_advance {
            let advance =
                (self.grant_count / ADVANCE_DIVISOR).min(free_count / (FREE_DIVISOR * node_count));
            share.grant_count += advance.max(request.waiting_count).clamp(1, free_count);
        }
        // A write delays every request that waits, so a queue makes those for the sample rarer.
        let max_sample_lag = offer.cohort.compute_quota() / (ADVANCE_DIVISOR * node_count)
            * request.waiting_count.min(ADVANCE_DIVISOR);
        if share != stored || self.sample_count > stored.sample_count + max_sample_lag {
            return GrantDecision::Write(self.build_record(head, offer, share));
        }
        if hold.is_none() {
            return self.repeat_grant(request);
        }
        self.devices.insert(request.device_id, Some(request.window));
        self.grant_count += u32::from(!has_grant);
        GrantDecision::Grant
    }

    /// Returns the record that lowers this process's hold to `hold`, once every device with a grant has a
    /// verdict. The round of `offer` must be closing early, so that it grants nothing more.
    pub fn release_hold(
        &self,
        head: &Head,
        offer: &Offer,
        hold: Hold,
        has_verdict: impl Fn(DeviceId) -> bool,
    ) -> Option<Reservations> {
        let (stored, clock) = (self.get_share(head, offer), &head.clock.value);
        let is_done =
            |(&device_id, window): (_, &Option<_>)| window.is_none() || has_verdict(device_id);
        (hold.compute_deadline_ms(clock) < stored.hold.compute_deadline_ms(clock)
            && self.devices.iter().all(is_done))
        .then(|| self.build_record(head, offer, ReservationShare { hold, ..stored }))
    }

    /// Answers a request that gets no new hold.
    fn repeat_grant(&self, request: GrantRequest) -> GrantDecision {
        match self.has_granted(request.device_id, request.window) {
            true => GrantDecision::Grant,
            false => GrantDecision::Refuse,
        }
    }

    fn get_share(&self, head: &Head, offer: &Offer) -> ReservationShare {
        let record = head.reservations.get(&offer.round);
        (record.and_then(|record| record.value.shares.get(&self.process).copied()))
            .unwrap_or_default()
    }

    fn build_record(&self, head: &Head, offer: &Offer, share: ReservationShare) -> Reservations {
        let mut shares = (head.reservations.get(&offer.round))
            .map(|record| record.value.shares.clone())
            .unwrap_or_default();
        let sample_count = self.sample_count;
        shares.insert(
            self.process,
            ReservationShare {
                sample_count,
                ..share
            },
        );
        Reservations {
            sample_ppm: offer.cohort.get_sample_ppm(),
            shares,
        }
    }
}
