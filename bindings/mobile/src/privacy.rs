//! The device's privacy budget. `docs/privacy.md` defines the guarantee.

use onesum_client::PrivacyBudget;

use crate::{OnesumError, Participant};

#[uniffi::export]
impl Participant {
    /// From now on, refuses every update without noise, and every round that would raise the device's
    /// zCDP above `maxZcdp`. `dishonestShare` of a round's members, 0.05 if it is null, are assumed to
    /// add no noise. The device file keeps the budget.
    #[uniffi::method(default(dishonest_share = None))]
    pub fn set_privacy_budget(
        &self,
        max_zcdp: f64,
        dishonest_share: Option<f64>,
    ) -> Result<(), OnesumError> {
        let mut budget = PrivacyBudget::new(max_zcdp);
        budget.dishonest_share = dishonest_share.unwrap_or(budget.dishonest_share);
        Ok(self.open_device()?.set_privacy_budget(budget)?)
    }

    /// Returns the zCDP of the rounds with noise that the device has prepared an upload for.
    pub fn get_spent_zcdp(&self) -> Result<f64, OnesumError> {
        Ok(self.open_device()?.compute_spent_privacy()?.zcdp)
    }
}
