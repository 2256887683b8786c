//! A report as text for people. The verdict comes last, where a terminal leaves it in view.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

use onesum_protocol::ModelDigest;

use super::{
    AttemptResultKind, Component, Counts, CreatedTasks, Distribution, Measures, PhoneBytes,
    ReceiptShare, Report, RoundReport, ServerCost, Traffic,
};
use crate::Behavior;

/// The JSON report has the rounds and failures beyond this many.
const MAX_LISTED_COUNT: usize = 10;
const UNKNOWN: &str = "not measured";

impl Display for Report {
    fn fmt(&self, output: &mut Formatter<'_>) -> fmt::Result {
        let task = &self.task;
        writeln!(
            output,
            "{} phones a round; updates of {} {}-bit values, {} masked",
            self.scenario.phone_count,
            task.dimension,
            task.value_bits,
            format_bytes(task.upload_bytes as u64)
        )?;
        for generator in &self.generators {
            writeln!(
                output,
                "Generator {}: {}, {} cores, {}{}",
                generator.shard,
                generator.cpu_model.as_deref().unwrap_or("unknown CPU"),
                generator.core_count,
                generator
                    .memory_bytes
                    .map_or("unknown memory".to_owned(), format_bytes),
                if generator.shares_host {
                    ", shared with the service"
                } else {
                    ""
                }
            )?;
        }
        self.notes
            .iter()
            .try_for_each(|note| writeln!(output, "Note: {note}"))?;
        self.rounds
            .iter()
            .take(MAX_LISTED_COUNT)
            .try_for_each(|round| write_round(output, round))?;
        if self.rounds.len() > 1 {
            writeln!(output, "\nAll {} rounds", self.rounds.len())?;
            write_measures(output, &self.overall.measures)?;
        }
        if let Some(created_tasks) = &self.created_tasks {
            write_created_tasks(output, created_tasks)?;
        }
        if !self.rounds.is_empty() {
            writeln!(output, "\nProcesses")?;
            write_row(
                output,
                "server CPU per download",
                format_ms(self.overall.cpu_ms_per_download),
            )?;
            write_memory(output, self.get_whole_cost(), task.enclave_memory_cap_bytes)?;
        }
        if let Some(corruption) = &self.corruption {
            writeln!(
                output,
                "\nReplica {}: {} replies were corrupted; the aggregators counted {} as faulty",
                corruption.replica_index, corruption.corrupted_count, corruption.detected_count
            )?;
        }
        if let Some(soak) = &self.soak {
            write!(output, "\n{soak}")?;
        }
        if let Some(check) = &self.check {
            write!(output, "\n{}", check.coverage)?;
        }
        writeln!(output)?;
        write_verdict(output, self)
    }
}

fn write_round(output: &mut Formatter<'_>, round: &RoundReport) -> fmt::Result {
    let verdict = match round.abort_reason {
        Some(reason) => format!("aborted ({reason})"),
        None if round.is_sum_exact => "published, sum exact".to_owned(),
        None => "published, SUM NOT CONFIRMED".to_owned(),
    };
    writeln!(
        output,
        "\nRound {}: {} members, {verdict}",
        round.round, round.member_count
    )?;
    if round.model_digest != ModelDigest::NONE {
        write_row(output, "certified model", round.model_digest.to_string())?;
    }
    write_measures(output, &round.measures)?;
    write_row(
        output,
        "full audit CPU",
        format_ms(Some(round.audit_cpu_ms)),
    )
}

fn write_created_tasks(output: &mut Formatter<'_>, created: &CreatedTasks) -> fmt::Result {
    if let Some(idle) = &created.idle {
        let parts = (idle.cores_per_task_by_component.iter())
            .map(|(component, cores)| format!("{component} {:.3}", cores * 100.0));
        writeln!(
            output,
            "\nAn idle task costs {:.3}% of a core ({}); the first alone {:.1}%",
            idle.cores_per_task * 100.0,
            Vec::from_iter(parts).join(", "),
            idle.first_task_cores * 100.0
        )?;
    }
    if created.tasks.is_empty() {
        return Ok(());
    }
    let tasks = created.tasks.iter();
    writeln!(
        output,
        "\n{} other tasks: {} rounds, {} with an exact sum; {} tasks changed their dimension, {} ended",
        tasks.len(),
        created.list_rounds().count(),
        created
            .list_rounds()
            .filter(|round| round.is_sum_exact)
            .count(),
        tasks
            .clone()
            .filter(|task| task.dimensions.first() != task.dimensions.last())
            .count(),
        tasks.filter(|task| task.has_ended).count()
    )?;
    let peaks = created
        .list_rounds()
        .map(|round| round.measures.peak_open_uploads);
    let measures = Measures {
        deadline_to_result_ms: created
            .deadline_to_result
            .compute_quantile_ms(1.0)
            .unwrap_or(0.0),
        peak_open_uploads: peaks.max().unwrap_or(0),
        server: created.server.clone(),
        traffic: created.traffic.clone(),
    };
    write_measures(output, &measures)?;
    write_row(
        output,
        "each deadline to result",
        format_percentiles(&created.deadline_to_result),
    )
}

fn write_measures(output: &mut Formatter<'_>, measures: &Measures) -> fmt::Result {
    let Measures {
        traffic, server, ..
    } = measures;
    let count = |kind| traffic.endings.get_count(kind);
    let mut phones = format!(
        "{} receipted, {} vanished ({} of them members), {} too late",
        count(AttemptResultKind::Receipted),
        count(AttemptResultKind::DroppedOut),
        traffic.vanished_member_count,
        count(AttemptResultKind::Refused) + count(AttemptResultKind::MissedRound)
    );
    for (kind, label) in [
        (AttemptResultKind::Rejected, "rejected"),
        (AttemptResultKind::NotSelected, "not selected"),
        (AttemptResultKind::Failed, "FAILED"),
    ] {
        if count(kind) > 0 {
            phones += &format!(", {} {label}", count(kind));
        }
    }
    write_row(output, "phones", phones)?;
    if traffic
        .behaviors
        .0
        .keys()
        .any(|behavior| behavior.is_faulty())
    {
        write_row(output, "faulty phones", format_faulty_phones(traffic))?;
    }
    let rows = [
        (
            "on time with a receipt",
            format!(
                "{}; slowest decile {}",
                format_share(traffic.on_time),
                format_share(traffic.on_time_slowest_decile)
            ),
        ),
        (
            "last byte to receipt",
            format_percentiles(&traffic.last_byte_to_receipt),
        ),
        (
            "wait for admission",
            format_percentiles(&traffic.admission_wait),
        ),
        ("excess wait", format_percentiles(&traffic.excess_wait)),
        (
            "  of the slowest decile",
            format_percentiles(&traffic.excess_wait_slowest_decile),
        ),
        (
            "deadline to result",
            format_ms(Some(measures.deadline_to_result_ms)),
        ),
        ("server CPU per update", format_server_cpu(server)),
        (
            "uploads",
            format!(
                "{} open at the peak, {} sent, {} of it resent, {} resumed",
                measures.peak_open_uploads,
                format_bytes(traffic.sent_bytes),
                format_bytes(traffic.resent_bytes),
                traffic.resumed_count
            ),
        ),
        (
            "downloads",
            format!(
                "{} ({}), {} with the full phone check",
                traffic.download_count,
                format_bytes(traffic.downloaded_bytes),
                traffic.check_cpu.count_samples()
            ),
        ),
        (
            "a phone's downloads",
            format!(
                "model {}, routine check {}, full check {}",
                format_mean(traffic.model_bytes),
                format_mean(traffic.routine_check_bytes),
                format_mean(traffic.full_check_bytes)
            ),
        ),
        (
            "phone CPU, median",
            format!(
                "prepare {}, check {}",
                format_ms(traffic.prepare_cpu.compute_quantile_ms(0.5)),
                format_ms(traffic.check_cpu.compute_quantile_ms(0.5))
            ),
        ),
        (
            "generator lag",
            format!(
                "{}; {} phones late because of it",
                format_percentiles(&traffic.upload_lag),
                traffic.late_from_lag_count
            ),
        ),
    ];
    rows.into_iter()
        .try_for_each(|(label, value)| write_row(output, label, value))
}

fn write_memory(
    output: &mut Formatter<'_>,
    server: &ServerCost,
    enclave_cap_bytes: u64,
) -> fmt::Result {
    let mut peaks = BTreeMap::<Component, Vec<String>>::new();
    for usage in server.processes.values() {
        peaks.entry(usage.component).or_default().push(
            usage
                .peak_memory_bytes
                .map_or(UNKNOWN.to_owned(), format_bytes),
        );
    }
    peaks.into_iter().try_for_each(|(component, peaks)| {
        let mut value = peaks.join(", ");
        if component == Component::Enclave {
            value += &format!(" (cap {})", format_bytes(enclave_cap_bytes));
        }
        write_row(output, &format!("{component} peak memory"), value)
    })
}

fn write_verdict(output: &mut Formatter<'_>, report: &Report) -> fmt::Result {
    if report.is_limited_by_generator {
        let mut traffic = report.overall.measures.traffic.clone();
        (report.created_tasks.iter()).for_each(|tasks| traffic += tasks.traffic.clone());
        write!(
            output,
            "LIMITED BY THE GENERATOR: its lag made {} of {} phones miss their round, so the figures are not the service's.\n\
             Give the generator more cores, or raise generator.max_buffer_bytes or generator.max_active_phones.\n",
            traffic.late_from_lag_count,
            traffic.count_phones()
        )?;
        if report.failures.is_empty() {
            return write!(output, "No check of the service failed.");
        }
    }
    if !report.failures.is_empty() {
        write!(output, "FAILED")?;
        report
            .failures
            .iter()
            .take(MAX_LISTED_COUNT)
            .try_for_each(|failure| write!(output, "\n  {failure}"))?;
        return match report.failures.len().saturating_sub(MAX_LISTED_COUNT) {
            0 => Ok(()),
            count => write!(output, "\n  and {count} more"),
        };
    }
    let member_count: u64 = report
        .list_all_rounds()
        .map(|round| u64::from(round.member_count))
        .sum();
    match report
        .list_all_rounds()
        .filter(|round| round.is_sum_exact)
        .count()
    {
        0 => writeln!(
            output,
            "PASSED: every round was publicly aborted, as the scenario expects."
        )?,
        1 => writeln!(
            output,
            "PASSED: the published sum equals the plain sum of its {member_count} members' updates."
        )?,
        count => writeln!(
            output,
            "PASSED: all {count} published sums equal the plain sums of their {member_count} members' updates."
        )?,
    }
    write!(
        output,
        "Every receipt is in the certified member list, and the full audit passed."
    )
}

fn write_row(output: &mut Formatter<'_>, label: &str, value: String) -> fmt::Result {
    writeln!(output, "  {label:<25}{value}")
}

fn format_faulty_phones(traffic: &Traffic) -> String {
    let count_phones = |counts: &Counts<Behavior>, is_faulty| -> u64 {
        let counts = counts.0.iter();
        counts
            .filter_map(|(behavior, count)| (behavior.is_faulty() == is_faulty).then_some(count))
            .sum()
    };
    format!(
        "{} scheduled, {} rejected, {} accepted; {} honest phones rejected",
        count_phones(&traffic.behaviors, true),
        count_phones(&traffic.rejected, true),
        traffic.accepted_faulty_count,
        count_phones(&traffic.rejected, false)
    )
}

fn format_server_cpu(server: &ServerCost) -> String {
    let Some(total_ms) = server.cpu_ms_per_update else {
        return UNKNOWN.to_owned();
    };
    let parts: Vec<_> = server
        .cpu_ms_per_update_by_component
        .iter()
        .map(|(component, cpu_ms)| format!("{component} {cpu_ms:.2}"))
        .collect();
    let mut text = format!("{total_ms:.2} ms ({})", parts.join(", "));
    if let Some(kernel_ms) = server.kernel_ms_per_update {
        text += &format!(", {kernel_ms:.2} in the kernel");
    }
    if let Some(net_ms) = server
        .cpu_ms_per_update_without_downloads
        .filter(|_| server.download_count > 0)
    {
        text += &format!(", {net_ms:.2} without downloads");
    }
    text
}

fn format_share(share: ReceiptShare) -> String {
    let ReceiptShare {
        phone_count,
        receipted_count,
        share,
    } = share;
    // Rounding down keeps one missing receipt from showing as 100%.
    share.map_or("no phones".to_owned(), |share| {
        format!(
            "{:.2}% ({receipted_count} of {phone_count})",
            (share * 1e4).floor() / 1e2
        )
    })
}

fn format_percentiles(distribution: &Distribution) -> String {
    if distribution.count_samples() == 0 {
        return UNKNOWN.to_owned();
    }
    let [median, tail, maximum] =
        [0.5, 0.99, 1.0].map(|quantile| format_ms(distribution.compute_quantile_ms(quantile)));
    format!("p50 {median}, p99 {tail}, max {maximum}")
}

fn format_ms(milliseconds: Option<f64>) -> String {
    match milliseconds {
        None => UNKNOWN.to_owned(),
        Some(value @ ..100.0) => format!("{value:.1} ms"),
        Some(value @ ..1e3) => format!("{value:.0} ms"),
        Some(value) => format!("{:.2} s", value / 1e3),
    }
}

fn format_mean(bytes: PhoneBytes) -> String {
    (bytes.compute_mean()).map_or(UNKNOWN.to_owned(), format_bytes)
}

fn format_bytes(bytes: u64) -> String {
    let units = [(1e12, "TB"), (1e9, "GB"), (1e6, "MB"), (1e3, "kB")];
    match units.into_iter().find(|&(size, _)| bytes as f64 >= size) {
        Some((size, unit)) => format!("{:.1} {unit}", bytes as f64 / size),
        None => format!("{bytes} B"),
    }
}
