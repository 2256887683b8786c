//! `onesum recover` and `onesum permit`: continue a halted deployment in a new epoch.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use onesum_cluster::layout::RECOVERY_FILE;
use onesum_cluster::{Deployment, RecoveryOptions, permit_link};
use onesum_protocol::{LinkKind, LinkProposal, PublicKey, Roster, get_round_range};

use super::backup::print_restore_report;
use crate::output::print_line;
use crate::runtime;

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory from `onesum init`; on separate hosts, its etcd members must be running, and each replica that has a state
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    #[command(flatten)]
    owners: OwnerArguments,
    /// Declare this replica lost, and recover without it; repeat it for two of six replicas
    #[arg(long, value_name = "INDEX", value_parser = clap::value_parser!(u8).range(..6))]
    without_replica: Vec<u8>,
    /// Declare this store lost; otherwise each must answer if too few replicas have kept their state
    #[arg(long, value_name = "NAME")]
    without_store: Vec<onesum_storage::StoreId>,
    /// A delegate's public key, and a copy of the directory FILE.history beside its key file; repeat it for each delegate
    #[arg(long, value_name = "KEY=DIRECTORY", value_parser = parse_delegate_history)]
    delegate_history: Vec<(PublicKey, PathBuf)>,
    /// Recover without this delegate's history; otherwise each but the authority's own needs one if too few replicas have kept their state
    #[arg(long, value_name = "KEY")]
    without_delegate: Vec<PublicKey>,
    /// Recover although the deployment takes uploads, as it may after a snapshot was reverted
    #[arg(long)]
    force: bool,
    /// After separate hosts have lost every disk: also format their stores and etcd, and restore this backup
    #[arg(long, value_name = "BACKUP_DIR")]
    backup: Option<PathBuf>,
}

/// The arguments of a command that signs a link.
#[derive(clap::Args)]
pub struct OwnerArguments {
    /// An owner's key that is not in DIR/authority; two are needed in all
    #[arg(long = "owner-key", value_name = "FILE")]
    pub key_files: Vec<PathBuf>,
}

#[derive(clap::Args)]
pub struct PermitArguments {
    /// The file that a waiting command names, or the recovery.bin that a replica was absent from
    #[arg(value_name = "FILE")]
    request_file: PathBuf,
    /// The replica's config file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

fn parse_delegate_history(text: &str) -> anyhow::Result<(PublicKey, PathBuf)> {
    let (key, directory) = text.split_once('=').context("expected KEY=DIRECTORY")?;
    Ok((key.parse()?, directory.into()))
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let program = std::env::current_exe().context("cannot find the onesum binary")?;
    let options = RecoveryOptions {
        owner_key_files: arguments.owners.key_files,
        absent_indexes: arguments.without_replica,
        lost_store_ids: arguments.without_store,
        delegate_histories: arguments.delegate_history,
        absent_delegate_keys: arguments.without_delegate,
        is_forced: arguments.force,
    };
    let deployment = Deployment::open(&arguments.directory)?;
    let (report, restored) = runtime::block_on(async {
        Ok(match &arguments.backup {
            None => (
                deployment
                    .recover(&program, &options, request_permits)
                    .await?,
                None,
            ),
            Some(backup) => {
                let recovery =
                    deployment.recover_from_backup(backup, &program, &options, request_permits);
                recovery
                    .await
                    .map(|(report, restored)| (report, Some(restored)))?
            }
        })
    })?;
    let gap = report.task.epoch().context("the task has no epoch")?.gap();
    print_line(format_args!(
        "Epoch {} begins with round {}.\n\
         The rounds from {} up to that one count as aborted, unless they have a certificate.",
        report.task.epoch_number(),
        gap.end,
        gap.start,
    ))?;
    print_line("Running nodes follow by themselves, and devices keep their trust file.")?;
    for index in &options.absent_indexes {
        print_line(format_args!(
            "If replica {index} returns and `onesum status` says that it has no permit, update its host, or run `onesum permit` there with the authority's {RECOVERY_FILE}."
        ))?;
    }
    if !report.excluded_stores.is_empty() {
        print_line(
            "These stores are not yet in the recovered cluster. Unless another deployment uses them, run this with an aggregator's config, adding --format for an empty store:",
        )?;
    }
    for (id, address) in &report.excluded_stores {
        let address = shlex::try_quote(&address.to_string())?.into_owned();
        print_line(format_args!(
            "  onesum set-store {id} --address {address} --config CONFIG"
        ))?;
    }
    restored.map_or(Ok(ExitCode::SUCCESS), |report| {
        print_restore_report(&report)
    })
}

pub fn run_permit(arguments: PermitArguments) -> anyhow::Result<ExitCode> {
    let proposal = permit_link(&arguments.config, &arguments.request_file)?;
    print_line(describe_proposal(&proposal))?;
    Ok(ExitCode::SUCCESS)
}

/// Tells the operator of separate hosts how to permit the request at `path`.
pub fn request_permits(path: &Path) {
    let request = format!(
        "Copy {} to each replica's host, and run `onesum permit FILE --config enclave-N/config.toml` there.\n\
         `onesum update-host` does both. This command waits for that, for up to an hour.",
        path.display()
    );
    print_line(request).unwrap_or_else(|error| tracing::warn!("{error:#}"));
}

pub fn describe_proposal(proposal: &LinkProposal) -> String {
    if proposal.kind == LinkKind::RosterChange {
        // A new field must be shown too, since the permit covers it.
        let Roster {
            deployment_id: _,
            authorities,
            platform_keys,
            enrolment_keys,
            delegated_enrolment_keys,
            measurements,
        } = &proposal.roster;
        let delegated_keys = Vec::from_iter(
            (delegated_enrolment_keys.iter())
                .map(|one| format!("{}, until Unix time {}", one.key, one.expires_at)),
        );
        return [
            "The replica may now vote for this roster:".to_owned(),
            format_values("platform keys", platform_keys),
            format_values("owner keys", &authorities.owner_keys),
            format_values("enrolment keys", enrolment_keys),
            format_values("enrolment servers' keys", &delegated_keys),
            format_values("binaries", measurements),
        ]
        .join("\n");
    }
    format!(
        "The replica may now enter the epoch that begins with round {}.\n\
         Every earlier round without a certificate then counts as aborted.",
        get_round_range(proposal.recovery_count).start()
    )
}

fn format_values(label: &str, values: &[impl ToString]) -> String {
    let lines = values
        .iter()
        .map(|value| format!("\n  {}", value.to_string()));
    format!("{label}:{}", String::from_iter(lines))
}
