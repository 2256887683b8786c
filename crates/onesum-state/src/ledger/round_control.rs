//! Reads and writes a round's plan and its reservations.

use std::time::Duration;

use onesum_protocol::{Document, RoundNumber, RoundPlan};
use onesum_storage::Transaction;

use super::head::{Head, require_unchanged};
use super::keys;
use super::reservations::{PlanRecord, ReservationShare, Reservations};

impl Head {
    /// Returns the trainer's plan of `round`, if it has given one.
    pub fn find_plan(&self, round: RoundNumber) -> Option<RoundPlan> {
        self.plans.get(&round).map(|record| record.value.0)
    }

    /// Returns the trainer's plan of `round`, with the task's settings for what it omits.
    pub fn resolve_plan(&self, round: RoundNumber) -> RoundPlan {
        (self.settings).complete_plan(self.find_plan(round).unwrap_or_default())
    }

    /// Returns the duration of `round` without any extension.
    pub fn resolve_duration(&self, round: RoundNumber) -> Duration {
        (self.find_planned_duration(round)).unwrap_or(self.get_round_duration())
    }

    /// Returns the duration in the trainer's plan of `round`.
    pub fn find_planned_duration(&self, round: RoundNumber) -> Option<Duration> {
        Some(Duration::from_secs(
            self.find_plan(round)?.duration_seconds?.into(),
        ))
    }

    /// Extends `transaction` to give `round` its plan, and to fail if the round has one.
    pub fn put_plan(transaction: Transaction, round: RoundNumber, plan: RoundPlan) -> Transaction {
        let key = keys::build_plan_key(round);
        (transaction.require_absent(&key)).put(key, PlanRecord(plan).to_bytes())
    }

    /// Iterates over the shares in the reservations of `round`.
    pub fn iterate_shares(&self, round: RoundNumber) -> impl Iterator<Item = &ReservationShare> {
        (self.reservations.get(&round).into_iter()).flat_map(|record| record.value.shares.values())
    }

    /// Returns the earliest deadline that the open round's reservations permit.
    pub fn compute_hold_ms(&self) -> u64 {
        (self.iterate_shares(self.open_round()))
            .map(|share| share.hold.compute_deadline_ms(&self.clock.value))
            .fold(0, u64::max)
    }

    /// Extends `transaction` to fail if the reservations of `round` have changed.
    pub fn require_same_reservations(
        &self,
        transaction: Transaction,
        round: RoundNumber,
    ) -> Transaction {
        let record = self.reservations.get(&round).cloned();
        require_unchanged(transaction, &keys::build_reservation_key(round), &record)
    }

    /// Builds the transaction that replaces the reservations of `round`, unless those or the open round
    /// have changed.
    pub fn build_reservation_update(
        &self,
        round: RoundNumber,
        reservations: &Reservations,
    ) -> Transaction {
        (self.require_same_reservations(self.require_open_round(), round))
            .put(keys::build_reservation_key(round), reservations.to_bytes())
    }
}
