//! `onesum revoke-node` and `rotate-tls-authority`: end the access of certificates.

use std::path::PathBuf;
use std::process::ExitCode;

use onesum_cluster::{PolicyReport, Role};

use super::rollout::report_step;
use super::roster;
use crate::output::print_line;

#[derive(clap::Args)]
pub struct RevocationArguments {
    #[command(flatten)]
    roster: roster::Arguments,
    /// The name of a node, such as aggregator-1 or store-0, or of a join token
    #[arg(required_unless_present = "certificate_files")]
    name: Option<String>,
    /// Also revoke this certificate: a load balancer's, or one that an earlier release issued on a separate host
    #[arg(long = "certificate", value_name = "FILE")]
    certificate_files: Vec<PathBuf>,
}

#[derive(clap::Args)]
pub struct RotationArguments {
    #[command(flatten)]
    roster: roster::Arguments,
    /// Second step, once every host and load balancer has its new certificates: revoke the old authority
    #[arg(long)]
    retire: bool,
}

pub fn run_revocation(arguments: RevocationArguments) -> anyhow::Result<ExitCode> {
    let (name, paths) = (arguments.name.as_deref(), &arguments.certificate_files);
    let (role, report) = (arguments.roster).run_change(async |deployment, options| {
        deployment.revoke_node(name, paths, options).await
    })?;
    print_policy_report("the certificates are revoked", &report)?;
    let next_step = match role {
        None => return Ok(ExitCode::SUCCESS),
        Some(Role::Aggregator) => {
            "or on one host restart the aggregators in turn, and run `onesum rotate-receipt-key --retire`. Also replace any S3 credentials, and any join token unless the node had joined"
        }
        Some(Role::Enclave) => "or run `onesum replace-replica` if its platform.key is exposed too",
        Some(Role::Store) => "and run `onesum repair --scrub`",
        Some(Role::Etcd) => "and run `onesum move-host` if the thief still has that host's address",
        Some(Role::Enrolment) => {
            "and run `onesum delegate-enrolment`, and then the same with --retire"
        }
    };
    report_step(&report.written_paths, next_step)
}

pub fn run_rotation(arguments: RotationArguments) -> anyhow::Result<ExitCode> {
    let report =
        (arguments.roster).run_change(async |deployment, options| match arguments.retire {
            false => deployment.stage_tls_authority(options).await,
            true => deployment.retire_tls_authority(options).await,
        })?;
    if arguments.retire {
        print_policy_report(
            "the old authority is revoked, with every join token from before the rotation",
            &report,
        )?;
        return Ok(ExitCode::SUCCESS);
    }
    print_policy_report("nodes and devices accept both authorities", &report)?;
    let next_step = "where no node needs a restart. Give each load balancer a new certificate from `onesum issue-certificate` and the new authority/tls-authority.pem. Give joined aggregators a new token, since --retire ends those with an earlier one. Then run this command with --retire";
    report_step(&report.written_paths, next_step)
}

/// Prints `summary`, and each server that has not confirmed the policy.
pub fn print_policy_report(summary: &str, report: &PolicyReport) -> anyhow::Result<()> {
    print_line(summary)?;
    for (url, error) in &report.failures {
        print_line(format_args!(
            "{url} has not stored the policy, so the aggregators keep sending it: {error}"
        ))?;
    }
    Ok(())
}
