//! The two decisions of a round, each as one call.

use onesum_protocol::{Certificate, Outcome, Release, RoundNumber};

use crate::{Quorum, QuorumError, ReleasedKey, SharedMembers};

impl Quorum {
    /// Decides the release of `members`, and fetches its key.
    pub async fn release_key(
        &self,
        round: RoundNumber,
        members: &SharedMembers,
    ) -> Result<(Release, ReleasedKey), QuorumError> {
        let release = self.certify_release(round, members).await?;
        Ok((release.statement, self.fetch_key(&release, members).await?))
    }

    /// Certifies `outcome`, or else the one that already has votes.
    pub async fn decide_outcome(
        &self,
        outcome: &Outcome,
    ) -> Result<Certificate<Outcome>, QuorumError> {
        let survey = self.survey().await?;
        let voted = survey
            .voted_outcomes
            .iter()
            .find(|voted| voted.round() == outcome.round());
        self.certify_outcome(voted.unwrap_or(outcome), survey.release.as_ref())
            .await
    }
}
