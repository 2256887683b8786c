//! Joins the reports of a run's shards.
//!
//! Each shard has compared the whole sum with the updates of every listed member, which it derives
//! from the seed, and has checked its own phones. The first has run the full audit. What remains is
//! that the shards saw the same outcomes, and that every member is a phone that one of them ran.

use super::{Component, REPORT_VERSION, Report, RoundReport, ServerCost};
use crate::Shard;

/// Why reports are not those of one run.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum MergeError {
    #[error("a report has format version {0}; this release reads version {REPORT_VERSION}")]
    UnsupportedVersion(u32),
    #[error("the reports cover the shards [{0}]; expected each shard of one run once")]
    WrongShards(String),
    #[error("the reports differ in their task, seed or scenario; give every shard the same ones")]
    DifferentScenarios,
    #[error(
        "one report has the rounds {0:?} and another {1:?}; give every shard the same --start-round, or raise generator.model_delay_seconds"
    )]
    DifferentRounds(Vec<u64>, Vec<u64>),
}

/// Merges one report per shard. Server figures come from the first shard.
pub fn merge_reports(mut reports: Vec<Report>) -> Result<Report, MergeError> {
    if let Some(report) = reports
        .iter()
        .find(|report| report.version != REPORT_VERSION)
    {
        return Err(MergeError::UnsupportedVersion(report.version));
    }
    reports.sort_by_key(|report| report.generators.first().map(|generator| generator.shard));
    let shards: Vec<Shard> = reports
        .iter()
        .flat_map(|report| &report.generators)
        .map(|generator| generator.shard)
        .collect();
    if !shards
        .first()
        .is_some_and(|first| first.list_siblings().eq(shards.iter().copied()))
    {
        return Err(MergeError::WrongShards(
            shards
                .iter()
                .map(Shard::to_string)
                .collect::<Vec<_>>()
                .join(", "),
        ));
    }

    let mut merged = reports.remove(0);
    // It covers one shard. The histories of all are checked together instead.
    merged.check = None;
    for report in reports {
        if report.task != merged.task
            || report.scenario.extract_workload() != merged.scenario.extract_workload()
        {
            return Err(MergeError::DifferentScenarios);
        }
        let shard_name = report
            .generators
            .first()
            .map(|generator| generator.shard.to_string())
            .unwrap_or_default();
        merge_rounds(&mut merged.rounds, report.rounds, &shard_name)?;
        if let Some((merged, created)) = merged.created_tasks.as_mut().zip(report.created_tasks) {
            for (merged, task) in merged.tasks.iter_mut().zip(created.tasks) {
                merge_rounds(&mut merged.rounds, task.rounds, &shard_name)?;
            }
            merge_cost(&mut merged.server, created.server, &shard_name);
        }
        merge_cost(
            &mut merged.download_interval,
            report.download_interval,
            &shard_name,
        );
        merged.failures.extend(report.failures);
        merged.generators.extend(report.generators);
    }
    let tasks = (merged.created_tasks.iter_mut()).flat_map(|created| &mut created.tasks);
    for round in (merged.rounds.iter_mut()).chain(tasks.flat_map(|task| &mut task.rounds)) {
        let phone_count = round.measures.traffic.member_count;
        if phone_count != u64::from(round.member_count) {
            let failure = format!(
                "the result lists {} members, but the shards ran {phone_count} of them",
                round.member_count
            );
            add_discrepancy(round, failure);
        }
    }
    merged.failures.sort();
    merged.failures.dedup();
    merged.complete();
    Ok(merged)
}

fn merge_rounds(
    merged: &mut [RoundReport],
    rounds: Vec<RoundReport>,
    shard_name: &str,
) -> Result<(), MergeError> {
    let list_numbers =
        |rounds: &[RoundReport]| Vec::from_iter(rounds.iter().map(|one| one.round.0));
    let (expected, actual) = (list_numbers(merged), list_numbers(&rounds));
    if expected != actual {
        return Err(MergeError::DifferentRounds(expected, actual));
    }
    for (merged, round) in merged.iter_mut().zip(rounds) {
        merge_round(merged, round, shard_name);
    }
    Ok(())
}

fn merge_round(merged: &mut RoundReport, round: RoundReport, shard_name: &str) {
    if round.outcome_digest != merged.outcome_digest {
        add_discrepancy(
            merged,
            "the shards were served different outcomes".to_owned(),
        );
    }
    merged.is_sum_exact &= round.is_sum_exact;
    merged.discrepancy_count += round.discrepancy_count;
    merged.discrepancies.extend(round.discrepancies);
    let (merged, measures) = (&mut merged.measures, round.measures);
    merged.deadline_to_result_ms = merged
        .deadline_to_result_ms
        .max(measures.deadline_to_result_ms);
    merged.peak_open_uploads += measures.peak_open_uploads;
    merged.traffic += measures.traffic;
    merge_cost(&mut merged.server, measures.server, shard_name);
}

fn merge_cost(merged: &mut ServerCost, cost: ServerCost, shard_name: &str) {
    merged.download_count += cost.download_count;
    let generators = cost
        .processes
        .into_iter()
        .filter(|(_, usage)| usage.component == Component::Generator);
    merged
        .processes
        .extend(generators.map(|(name, usage)| (format!("{name}-{shard_name}"), usage)));
}

fn add_discrepancy(round: &mut RoundReport, discrepancy: String) {
    round.discrepancy_count += 1;
    round.discrepancies.push(discrepancy);
}

#[cfg(test)]
mod tests {
    use onesum_protocol::testing::Fixture;
    use onesum_protocol::{Digest, RoundNumber};

    use super::*;
    use crate::report::{Generator, Measures, ProcessUsage};
    use crate::{OutcomeKind, Scenario};

    /// Each of two shards has 500 of 1,000 members, and saw the aggregator spend 2 s.
    fn build_reports() -> Vec<Report> {
        let build_report = |shard: &str| {
            let generator = Generator::describe_process(shard.parse().unwrap(), true);
            let task = Fixture::new(1)
                .derive_round(RoundNumber::FIRST)
                .task()
                .clone();
            let mut report = Report::new(
                Scenario::from_toml("phone_count = 1000").unwrap(),
                &task,
                generator,
            );
            let mut measures = Measures::default();
            measures.traffic.member_count = 500;
            for component in [Component::Aggregator, Component::Generator] {
                let usage = ProcessUsage {
                    component,
                    cpu_seconds: Some(2.0),
                    kernel_seconds: None,
                    peak_memory_bytes: None,
                };
                measures
                    .server
                    .processes
                    .insert(component.to_string(), usage);
            }
            report.rounds.push(RoundReport {
                round: RoundNumber::FIRST,
                outcome: OutcomeKind::Published,
                abort_reason: None,
                outcome_digest: Digest::default(),
                model_digest: Default::default(),
                member_count: 1000,
                is_sum_exact: true,
                discrepancy_count: 0,
                discrepancies: Vec::new(),
                window_seconds: 1.0,
                audit_cpu_ms: 1.0,
                measures,
            });
            report.complete();
            serde_json::from_str(&serde_json::to_string(&report).unwrap()).unwrap()
        };
        ["1/2", "0/2"].map(build_report).into()
    }

    fn merge_edited(edit: impl FnOnce(&mut Report)) -> Result<Report, MergeError> {
        let mut reports = build_reports();
        edit(&mut reports[0]);
        merge_reports(reports)
    }

    #[test]
    fn phones_add_up_and_server_time_counts_once() {
        let merged = merge_edited(|report| report.scenario.generator.max_buffer_bytes = 1).unwrap();
        assert!(merged.passed, "{merged}");
        assert_eq!(merged.overall.measures.traffic.member_count, 1000);
        assert_eq!(merged.overall.measures.server.cpu_ms_per_update, Some(2.0));
    }

    #[test]
    fn disagreeing_shards_fail_the_run() {
        let edits: [fn(&mut RoundReport); 3] = [
            |round| round.outcome_digest = Digest([1; 32]),
            |round| round.measures.traffic.member_count -= 1,
            |round| round.discrepancies.push("the sum is wrong".to_owned()),
        ];
        for edit in edits {
            assert_eq!(
                merge_edited(|report| edit(&mut report.rounds[0]))
                    .unwrap()
                    .failures
                    .len(),
                1
            );
        }
    }

    #[test]
    fn reports_of_different_runs_are_refused() {
        assert_eq!(
            merge_edited(|report| report.scenario.seed = 1),
            Err(MergeError::DifferentScenarios)
        );
        assert!(matches!(
            merge_edited(|report| report.rounds.clear()),
            Err(MergeError::DifferentRounds(..))
        ));
        assert!(matches!(
            merge_reports(build_reports().split_off(1)),
            Err(MergeError::WrongShards(_))
        ));
        assert!(matches!(
            merge_reports([build_reports(), build_reports()].concat()),
            Err(MergeError::WrongShards(_))
        ));
    }
}
