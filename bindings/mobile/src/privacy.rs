//! The device's privacy budget. `docs/privacy.md` defines the guarantee.

use crate::{OnesumError, Participant};

#[uniffi::export]
impl Participant {
    /// From now on, refuses every update without noise, and every round that would raise the device's
    /// zCDP above `maxZcdp`. `dishonestShare` of a round's members are assumed to add no noise. If it
    /// is null, it stays as it is, or is 0.05 at first. The device file keeps the budget.
    #[uniffi::method(default(dishonest_share = None))]
    pub fn set_privacy_budget(
        &self,
        max_zcdp: f64,
        dishonest_share: Option<f64>,
    ) -> Result<(), OnesumError> {
        Ok(self
            .open_device()?
            .update_privacy_budget(max_zcdp, dishonest_share)?)
    }

    /// From now on, keeps the device's rounds in each task at least `roundCount` rounds apart. The device file
    /// keeps the setting.
    pub fn set_min_separation(&self, round_count: u32) -> Result<(), OnesumError> {
        Ok(self.open_device()?.set_min_separation(round_count)?)
    }

    /// Lets a directory that was copied or restored spend its budget again, although it may lack rounds.
    /// Call it on a decision of the user or the operator, never at every launch.
    pub fn renew_privacy_budget(&self) -> Result<(), OnesumError> {
        Ok(self.open_device()?.renew_privacy_budget()?)
    }

    /// Returns the zCDP of the rounds that the device has prepared an upload for. It is infinite if
    /// one had no noise, or if the directory was restored and its budget not renewed.
    pub fn get_spent_zcdp(&self) -> Result<f64, OnesumError> {
        Ok(self.open_device()?.compute_spent_privacy()?.zcdp)
    }
}
