//! What every command that changes the roster does: it connects, has the owners sign, gets the hosts'
//! permits, and waits until a quorum of replicas has decided. No round pauses.

use std::fs;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_admin::{Admin, AdminError};
use onesum_fs::ignore_not_found;
use onesum_protocol::{Document, EpochChain, OWNER_THRESHOLD, Policy, Roster, SigningKey, Trust};
use onesum_quorum::LinkRequest;
use onesum_state::StateError;

use crate::chain_file::store_chain;
use crate::files::{self, Mode};
use crate::ledger_connection::LedgerConnection;
use crate::replica_inspection::{StartedReplica, wait_for_started_replicas};
use crate::topology::Placement;
use crate::{ClusterError, Deployment, Node, layout};

/// What a command that changes the roster needs from its caller.
pub struct LinkOptions<'a> {
    /// The `onesum` binary, which runs the stopped nodes of one host for the duration of the call.
    pub program: &'a Path,
    /// Files of the owners' keys, in addition to those in the authority's directory.
    pub owner_key_files: &'a [PathBuf],
    /// Gets each step that the operator must take while the call waits.
    pub request_step: &'a (dyn Fn(OperatorStep) + Sync),
}

/// A step for which a command waits.
#[derive(Clone, Copy, Debug)]
pub enum OperatorStep<'a> {
    /// Update each replica's host, or run `onesum permit` with this file there.
    Permit(&'a Path),
    /// Run `onesum update-host` for these hosts, and start a moved or new one.
    UpdateHosts(&'a [String]),
    /// Copy this file under `hosts/` to its host.
    CopyFile(&'a Path),
    /// Start this new node, whose host has this directory.
    StartNode(&'a Path, &'a Node),
}

/// The contents of [`layout::ROSTER_CHANGE_FILE`]. A host has only the first trust file, so it needs
/// `chain` to know the current owners.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct RosterChangeFile {
    pub chain: EpochChain,
    pub request: LinkRequest,
}

impl Document for RosterChangeFile {
    const NAME: &'static str = "roster change";
    const MAGIC: [u8; 4] = *b"1SRO";
}

impl RosterChangeFile {
    /// Reads the last change that the authority has proposed, if any.
    pub fn read_last(authority_directory: &Path) -> Result<Option<Self>, ClusterError> {
        let path = authority_directory.join(layout::ROSTER_CHANGE_FILE);
        let bytes =
            ignore_not_found(fs::read(&path)).map_err(files::map_io_error("read", &path))?;
        (bytes.map(|bytes| Self::from_bytes(&bytes)).transpose())
            .map_err(|error| ClusterError::from_contents(&path, error))
    }
}

/// A connection to a ledger that a quorum of replicas has confirmed. Dropping it kills the nodes that it started.
pub(crate) struct ReplicaSession {
    pub admin: Admin,
    owner_keys: [SigningKey; OWNER_THRESHOLD],
    authority_directory: PathBuf,
    _started: Vec<StartedReplica>,
    _connection: LedgerConnection,
}

impl ReplicaSession {
    /// Returns the trust with the policy that `edit` makes of the current one.
    pub async fn change_policy(
        &self,
        edit: impl FnOnce(&mut Policy),
    ) -> Result<Trust, ClusterError> {
        let ledger = self.admin.verify_ledger().await?;
        let trust = (ledger.change_policy(self.owner_keys.each_ref(), edit)).await?;
        store_chain(&self.authority_directory, &trust)?;
        Ok(trust)
    }

    /// Makes `owner_keys` sign each later change.
    pub fn set_owner_keys(&mut self, owner_keys: [SigningKey; OWNER_THRESHOLD]) {
        self.owner_keys = owner_keys;
    }

    /// Returns the trust with the latest chain, and stores that. The aggregators may have completed the change of an
    /// interrupted command.
    pub async fn refresh_trust(&self) -> Result<Trust, ClusterError> {
        self.admin.verify_ledger().await?;
        let trust = self.admin.read_trust().await?;
        store_chain(&self.authority_directory, &trust)?;
        Ok(trust)
    }

    /// Returns the roster that `edit` makes of the latest one, or why the owners could not sign it.
    pub async fn plan_roster(
        &self,
        edit: impl FnOnce(&mut Roster),
    ) -> Result<Result<Roster, AdminError>, ClusterError> {
        let roster = self.refresh_trust().await?.task.roster().cloned();
        let mut roster = roster.ok_or(StateError::LinkPending)?;
        edit(&mut roster);
        Ok((roster.validate().map_err(AdminError::InvalidRoster)).map(|_| roster))
    }

    /// Fails if the first step of `command` has staged a key at `staged_path`, and can still complete. `add_key` is
    /// that step's edit. A key for which the roster has no room is in no link, and is deleted.
    pub async fn require_no_staged_key(
        &self,
        command: &'static str,
        staged_path: &Path,
        add_key: impl FnOnce(&mut Roster),
    ) -> Result<(), ClusterError> {
        match self.plan_roster(add_key).await? {
            Ok(_) => Err(ClusterError::FirstStepIncomplete(command)),
            Err(_) => {
                fs::remove_file(staged_path).map_err(files::map_io_error("remove", staged_path))
            }
        }
    }
}

impl Deployment {
    /// Connects to the ledger and the replicas. Calls to the index of one of `new_replicas` go to that node.
    pub(crate) async fn connect_replicas(
        &self,
        options: &LinkOptions<'_>,
        new_replicas: &[Placement],
    ) -> Result<ReplicaSession, ClusterError> {
        self.require_current_release()?;
        let owner_keys = self.read_owner_keys(options.owner_key_files)?;
        self.format_local_storage().await?;
        let mut connection = self.connect_ledger(options.program).await?;
        let access = &mut connection.access;
        let new_indexes = Vec::from_iter(new_replicas.iter().map(|node| node.index as u8));
        let started = self.start_stopped_replicas(options.program, &new_indexes, access)?;
        self.route_replicas(&mut access.enclave_urls, new_replicas)?;
        let admin = Admin::connect(access).await?;
        wait_for_started_replicas(&started).await;
        if admin.read_trust().await?.task.links().is_empty() {
            if !new_replicas.is_empty() {
                let reason = "the genesis needs the first replicas; start the deployment once before you change them";
                return Err(ClusterError::InvalidOption(reason.to_owned()));
            }
            admin.complete_link().await?;
        }
        let mut session = ReplicaSession {
            admin,
            owner_keys,
            authority_directory: self.authority_directory.clone(),
            _started: started,
            _connection: connection,
        };
        let trust = session.refresh_trust().await?;
        session.owner_keys = self.select_owner_keys(&session.owner_keys, trust.task.roster());
        Ok(session)
    }

    /// Returns once the roster is one that `edit` does not change.
    pub(crate) async fn change_roster(
        &self,
        session: &ReplicaSession,
        options: &LinkOptions<'_>,
        edit: impl FnOnce(&mut Roster),
    ) -> Result<(), ClusterError> {
        let ledger = session.admin.verify_ledger().await?;
        let signing = ledger.sign_roster_change(session.owner_keys.each_ref(), edit);
        let Some(request) = signing.await? else {
            return session.refresh_trust().await.map(drop);
        };
        let task = session.admin.read_trust().await?.task;
        let roster = request.to_proposal().roster;
        let needs_permits = !(task.roster()).is_some_and(|held| roster.is_retirement_from(held));
        let chain = task.to_chain();
        let file = RosterChangeFile { chain, request };
        let paths = [self.authority_directory.join(layout::ROSTER_CHANGE_FILE)];
        files::replace_files(&paths, &file.to_bytes(), Mode::Public)?;
        if needs_permits {
            self.write_local_permits(&file.request)?;
        }
        ledger.begin_roster_change(&file.request).await?;
        let request_permits = |path: &Path| (options.request_step)(OperatorStep::Permit(path));
        let result = match needs_permits {
            true => {
                (self.complete_link(&session.admin, &file.request, &paths[0], request_permits))
                    .await?
            }
            false => session.admin.complete_link().await,
        };
        let trust = result.map_err(|error| ClusterError::RosterChangeIncomplete(error.into()))?;
        // A command on a copy of the authority's directory can replace the pending link.
        match file.request.is_in_chain(&trust) {
            true => store_chain(&self.authority_directory, &trust),
            false => Err(ClusterError::RosterChangeIncomplete(
                AdminError::OutdatedRequest.into(),
            )),
        }
    }
}
