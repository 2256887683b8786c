//! Adds up the uploads in progress of all tasks, which share the node's link and CPU.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use super::admission::Load;
use super::staging::Staging;

#[derive(Default)]
pub(crate) struct LoadMeter(Mutex<Vec<Weak<Staging>>>);

impl LoadMeter {
    /// Includes `staging` until it is dropped.
    pub fn add_staging(&self, staging: &Arc<Staging>) {
        let mut stagings = self.0.lock();
        stagings.retain(|one| one.strong_count() > 0);
        stagings.push(Arc::downgrade(staging));
    }

    pub fn measure_load(&self) -> Load {
        let stagings = Vec::from_iter(self.0.lock().iter().filter_map(Weak::upgrade));
        let mut load = Load::default();
        for usage in stagings.iter().map(|staging| staging.measure_usage()) {
            load.upload_count += usage.slot_count;
            load.received_bytes += usage.received_bytes;
        }
        load
    }
}
