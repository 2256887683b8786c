//! `onesum suspects`: lists the devices whose uploads failed validation.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::process::ExitCode;

use anyhow::Context;
use onesum_client::{Client, ClientError, Wait};
use onesum_protocol::api::{ErrorCode, RefusalReason, RefusedUpload};
use onesum_protocol::{DeviceId, MemberList, RoundNumber};
use serde::Serialize;
use serde_json::json;

use super::client_arguments::{ClientArguments, RoundRange, skip_expired, skip_lost};
use crate::output::print_line;
use crate::progress::ProgressDisplay;
use crate::runtime;

#[derive(clap::Args)]
#[command(mut_arg("to", |argument| argument.help("The last round [default: the open round]")))]
pub struct Arguments {
    #[command(flatten)]
    client: ClientArguments,
    #[command(flatten)]
    range: RoundRange,
    /// Download no member list, and so do not show whether a device later joined a published round
    #[arg(long)]
    ignore_published: bool,
    /// The most suspects to list
    #[arg(long, value_name = "N", default_value_t = 20)]
    limit: usize,
    /// Print only the id of each device with a confirmed refusal, for `onesum revoke --file`
    #[arg(long, conflicts_with_all = ["json", "limit"])]
    isolated: bool,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

/// A device with at least one refused upload.
#[derive(Serialize)]
struct Suspect {
    device_id: DeviceId,
    refusal_count: u32,
    /// Whether a refusal is confirmed, so that one faulty replica cannot explain it.
    isolated: bool,
    last_refused_round: RoundNumber,
    last_reason: RefusalReason,
    /// The latest published round that it joined after its last refusal.
    later_published_round: Option<RoundNumber>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    arguments.range.check_order()?;
    let display = ProgressDisplay::start();
    let client = arguments.client.build_client(&display)?;
    let suspects = runtime::block_on_current_thread(find_suspects(&client, &arguments, &display))?;
    display.finish();

    let shown = &suspects[..suspects.len().min(arguments.limit)];
    if arguments.isolated {
        let mut isolated = suspects.iter().filter(|suspect| suspect.isolated);
        isolated.try_for_each(|suspect| print_line(suspect.device_id))?;
    } else if arguments.json {
        print_line(json!({"suspect_count": suspects.len(), "suspects": shown}))?;
    } else {
        print_line(format_args!("suspects: {}", suspects.len()))?;
        print_table(shown)?;
    }
    Ok(ExitCode::SUCCESS)
}

async fn find_suspects(
    client: &Client,
    arguments: &Arguments,
    display: &ProgressDisplay,
) -> anyhow::Result<Vec<Suspect>> {
    let RoundRange { from, to } = arguments.range;
    let open_round = client.fetch_open_round().await?.round.number();
    let last_round = to.unwrap_or(open_round).min(open_round);
    // Newest first, so that the work is bounded by the retention and not by the task's age.
    let mut next_round = skip_gaps_backwards(client, Some(last_round), from).await?;
    let (mut rounds, mut refusals) = (Vec::new(), Vec::new());
    while let Some(round) = next_round {
        display.show_step(format!("reading the refusals of round {round}"));
        let uploads = fetch_retained_refusals(client, round).await;
        let Some(uploads) = uploads.with_context(|| format!("round {round}"))? else {
            break;
        };
        refusals.extend(uploads.into_iter().map(|upload| (round, upload)));
        rounds.push(round);
        next_round = skip_gaps_backwards(client, round.previous(), from).await?;
    }

    let mut suspects = rank_suspects(refusals);
    if arguments.ignore_published || arguments.isolated {
        return Ok(suspects);
    }
    for round in rounds {
        let unresolved: Vec<_> = (suspects.iter_mut().take(arguments.limit))
            .filter(|suspect| {
                suspect.later_published_round.is_none() && suspect.last_refused_round < round
            })
            .collect();
        if unresolved.is_empty() {
            break;
        }
        let members = fetch_published_members(client, round).await;
        let members = members.with_context(|| format!("round {round}"))?;
        for suspect in unresolved {
            suspect.later_published_round = members.find_entry(suspect.device_id).map(|_| round);
        }
    }
    Ok(suspects)
}

/// Returns the latest round from `first_round` to `last_round` that does not answer `round_in_gap`.
async fn skip_gaps_backwards(
    client: &Client,
    mut last_round: Option<RoundNumber>,
    first_round: RoundNumber,
) -> Result<Option<RoundNumber>, ClientError> {
    let task = &client.get_latest_trust().task;
    while let Some(round) = last_round.filter(|&round| round >= first_round) {
        if task.find_gap(round).is_none() {
            return Ok(Some(round));
        }
        // Within an epoch, exactly a suffix of the rounds gives that answer.
        let start = task
            .for_round(round)
            .parameters()
            .first_round
            .max(first_round);
        let (mut low, mut high) = (start, round.next());
        while low < high {
            let middle = RoundNumber(low.0.midpoint(high.0));
            match skip_lost(client.fetch_outcome(middle, Wait::NonBlocking).await) {
                Ok(_) => low = middle.next(),
                Err(ClientError::RoundInGap(_)) => high = middle,
                Err(error) => return Err(error),
            }
        }
        last_round = low.previous();
        if low > start {
            return Ok(last_round);
        }
    }
    Ok(None)
}

/// Returns `None` if `round` is no longer retained.
async fn fetch_retained_refusals(
    client: &Client,
    round: RoundNumber,
) -> Result<Option<Vec<RefusedUpload>>, ClientError> {
    let uploads = skip_expired(skip_lost(client.fetch_refusals(round).await))?;
    let uploads = uploads.flatten().unwrap_or_default();
    // An expired round's list is empty too.
    let is_expired = uploads.is_empty() && is_round_expired(client, round).await?;
    Ok((!is_expired).then_some(uploads))
}

/// Unlike [`Client::has_round_expired`], it needs no replica to answer for a retained round.
async fn is_round_expired(client: &Client, round: RoundNumber) -> Result<bool, ClientError> {
    let lookup = skip_lost(client.fetch_receipt(round, DeviceId([0; 16])).await);
    Ok(skip_expired(lookup)?.is_none())
}

/// Returns an empty list unless `round` is published, retained and not lost.
async fn fetch_published_members(
    client: &Client,
    round: RoundNumber,
) -> Result<MemberList, ClientError> {
    match skip_lost(client.fetch_outcome(round, Wait::NonBlocking).await) {
        Ok(Some(outcome)) if outcome.outcome().verdict.abort_reason().is_none() => {
            let members = skip_expired(skip_lost(client.fetch_members(&outcome).await))?;
            Ok(members.flatten().unwrap_or_default())
        }
        Err(error) if error.code() != Some(ErrorCode::OutcomePending) => Err(error),
        _ => Ok(MemberList::default()),
    }
}

/// Groups `refusals`, which are newest first, by device. Confirmed and frequent ones rank first.
fn rank_suspects(refusals: Vec<(RoundNumber, RefusedUpload)>) -> Vec<Suspect> {
    let mut suspects = BTreeMap::new();
    for (round, upload) in refusals {
        let suspect = suspects.entry(upload.device_id).or_insert(Suspect {
            device_id: upload.device_id,
            refusal_count: 0,
            isolated: false,
            last_refused_round: round,
            last_reason: upload.reason,
            later_published_round: None,
        });
        suspect.refusal_count += 1;
        suspect.isolated |= upload.is_confirmed;
    }
    let mut suspects: Vec<_> = suspects.into_values().collect();
    suspects.sort_by_key(|suspect| Reverse((suspect.isolated, suspect.refusal_count)));
    suspects
}

fn print_table(suspects: &[Suspect]) -> anyhow::Result<()> {
    if !suspects.is_empty() {
        print_line(format_args!(
            "{:32}  refusals  confirmed  last refusal",
            "device"
        ))?;
    }
    for suspect in suspects {
        let note = (suspect.later_published_round)
            .map(|round| format!("; later joined published round {round}"));
        print_line(format_args!(
            "{}  {:8}  {:9}  round {} ({}){}",
            suspect.device_id,
            suspect.refusal_count,
            if suspect.isolated { "yes" } else { "no" },
            suspect.last_refused_round,
            <&str>::from(suspect.last_reason),
            note.unwrap_or_default(),
        ))?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_confirmed_refusal_isolates_a_device() {
        let refusals = [
            (9, 1, false),
            (9, 2, false),
            (8, 1, false),
            (7, 1, false),
            (7, 2, true),
            (7, 3, true),
        ];
        let refusals = refusals.map(|(round, device_index, is_confirmed)| {
            let upload = RefusedUpload {
                device_id: DeviceId([device_index; 16]),
                reason: RefusalReason::Proof,
                is_confirmed,
            };
            (RoundNumber(round), upload)
        });
        let rows: Vec<_> = rank_suspects(refusals.into())
            .iter()
            .map(|suspect| {
                (
                    suspect.device_id.0[0],
                    suspect.isolated,
                    suspect.refusal_count,
                    suspect.last_refused_round.0,
                )
            })
            .collect();
        assert_eq!(rows, [(2, true, 2, 9), (3, true, 1, 7), (1, false, 3, 9)]);
    }
}
