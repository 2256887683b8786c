//! The policy's delegates, which create, reshape and retire tasks.

use std::path::Path;

use onesum_protocol::{Delegate, Policy, PublicKey};
use url::Url;

use crate::deployment::find_authority_directory;
use crate::spec::DeploymentSpec;
use crate::{ClusterError, Deployment, LinkOptions, Role, files, layout};

impl Deployment {
    /// Adds `delegate` to the policy, in place of any with the same key.
    pub async fn set_delegate(
        &self,
        delegate: Delegate,
        options: &LinkOptions<'_>,
    ) -> Result<(), ClusterError> {
        let session = self.connect_replicas(options, &[]).await?;
        let edit_policy = |policy: &mut Policy| match policy
            .delegates
            .iter_mut()
            .find(|held| held.key == delegate.key)
        {
            Some(held) => *held = delegate,
            None => policy.delegates.push(delegate),
        };
        session.change_policy(edit_policy).await.map(drop)
    }

    /// Removes the delegate with `key` from the policy. Its tasks go on.
    pub async fn remove_delegate(
        &self,
        key: PublicKey,
        options: &LinkOptions<'_>,
    ) -> Result<(), ClusterError> {
        let (session, mut is_listed) = (self.connect_replicas(options, &[]).await?, false);
        let edit_policy = |policy: &mut Policy| {
            is_listed = policy
                .delegates
                .extract_if(.., |held| held.key == key)
                .count()
                > 0;
        };
        session.change_policy(edit_policy).await?;
        // No recovery asks for a removed delegate's history. A repeated call completes an interrupted one.
        self.store_task_history(&session.admin).await?;
        is_listed.then_some(()).ok_or_else(|| {
            ClusterError::InvalidOption(format!(
                "{key} is no delegate; `onesum task list-delegates` shows them"
            ))
        })
    }
}

/// Lists the URLs of the aggregators of the deployment in `directory`. It takes no lock, and reads no key.
pub fn list_aggregator_urls(directory: &Path) -> Result<Vec<Url>, ClusterError> {
    let path = find_authority_directory(directory)?.join(layout::DEPLOYMENT_FILE);
    files::read_toml::<DeploymentSpec>(&path)?.list_urls(Role::Aggregator)
}
