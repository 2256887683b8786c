//! The certificates that a node refuses, although an authority in its files has signed them.

use std::collections::BTreeSet;

use tokio::sync::watch;

use crate::pki::SerialNumber;

/// The serial numbers of revoked certificates and authorities. The set only grows, and clones share it.
#[derive(Clone, Debug, Default)]
pub struct RevokedCertificates(watch::Sender<BTreeSet<SerialNumber>>);

impl RevokedCertificates {
    /// Revokes `serial_numbers`. A server closes their connections at once, also during a request.
    pub fn add_serial_numbers(&self, serial_numbers: impl IntoIterator<Item = SerialNumber>) {
        self.0.send_if_modified(|held| {
            let old_count = held.len();
            held.extend(serial_numbers);
            held.len() > old_count
        });
    }

    /// Returns the revoked serial numbers.
    pub fn list_serial_numbers(&self) -> BTreeSet<SerialNumber> {
        self.0.borrow().clone()
    }

    /// Counts the revoked serial numbers. A client must reconnect when the count changes.
    pub fn count_serial_numbers(&self) -> usize {
        self.0.borrow().len()
    }

    pub(crate) fn contains_serial_number(&self, serial_number: &SerialNumber) -> bool {
        self.0.borrow().contains(serial_number)
    }

    pub(crate) fn subscribe(&self) -> watch::Receiver<BTreeSet<SerialNumber>> {
        self.0.subscribe()
    }
}
