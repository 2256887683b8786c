//! Runs a group's common prefix once, and each of its seeds in a fork of that state.
//!
//! A replay runs the same steps without the fork. No seed changes the worker's own state, so a
//! seed's trace does not depend on the seeds before it.

use std::io;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use onesum_sim::derive_rng;
use rustix::process::{Pid, Resource, Rlimit, WaitOptions, WaitStatus, setrlimit, waitpid};
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::{Builder, Runtime};

use super::interposition::set_generator;
use crate::plan::{GroupPlan, Profile, SeedPlan, get_group_index};
use crate::report::SeedReport;
use crate::simulation::Simulation;
use crate::trace;

/// Ends a process that loops without advancing the virtual clock.
const CPU_LIMIT_SECONDS: u64 = 120;

/// Prints one JSON [`SeedReport`] per line for `seeds`, which must be of one group. A `profile`
/// skips the seeds of every other.
pub fn run_worker(seeds: Range<u64>, profile: Option<Profile>) -> Result<()> {
    let group_index = get_group_index(seeds.start);
    ensure!(
        get_group_index(seeds.end - 1) == group_index,
        "the seeds {seeds:?} are of several groups"
    );
    let group = GroupPlan::draw(group_index);
    let is_selected =
        |&seed: &u64| profile.is_none_or(|profile| SeedPlan::draw(group, seed).profile == profile);
    let mut seeds = seeds.filter(is_selected).peekable();
    let Some(&first_seed) = seeds.peek() else {
        return Ok(());
    };
    let prefix = Prefix::run(group_index)?;
    let prefix_cpu_time = read_cpu_time()?;
    for seed in seeds {
        let status = run_in_fork(|| {
            if seed != first_seed {
                trace::clear_counters();
            }
            let mut report = prefix.run_seed(seed);
            report.cpu_time = read_cpu_time()? + prefix_cpu_time * u32::from(seed == first_seed);
            print_report(&report)
        })?;
        if status.exit_status() != Some(0) {
            let violation = format!(
                "the process crashed or exceeded {CPU_LIMIT_SECONDS} CPU-seconds: {status:?}"
            );
            print_report(&SeedReport {
                seed,
                violations: vec![violation],
                ..SeedReport::default()
            })?;
        }
    }
    Ok(())
}

/// Prints the trace and the result of `seed`. Returns whether it passed.
pub fn replay_seed(seed: u64) -> Result<bool> {
    trace::enable_printing();
    let report = Prefix::run(get_group_index(seed))?.run_seed(seed);
    print!("{report}");
    Ok(report.violations.is_empty())
}

/// Runs one full round on the deployment of `plan`, without a CPU limit.
pub fn run_large_round(plan: GroupPlan) -> Result<SeedReport> {
    let prefix = Prefix::run_plan(0, plan)?;
    if let Some(simulation) = &prefix.simulation {
        block_on(&prefix.runtime, simulation.run_large_round());
    }
    Ok(SeedReport {
        cpu_time: read_cpu_time()?,
        ..trace::build_report(0)
    })
}

/// A simulation that is suspended where the seeds of its group diverge.
struct Prefix {
    runtime: Runtime,
    /// `None` after a panic, which the trace holds as a violation.
    simulation: Option<Simulation>,
}

impl Prefix {
    fn run(group_index: u64) -> Result<Self> {
        let limit = Some(CPU_LIMIT_SECONDS);
        setrlimit(
            Resource::Cpu,
            Rlimit {
                current: limit,
                maximum: limit,
            },
        )?;
        Self::run_plan(group_index, GroupPlan::draw(group_index))
    }

    fn run_plan(group_index: u64, plan: GroupPlan) -> Result<Self> {
        set_generator(derive_rng(group_index, "group process", &[]));
        // The product asks for huge pages, of which a simulated upload would use a thirtieth.
        rustix::thread::disable_transparent_huge_pages(true)?;
        onesum_runtime::enable_inline_blocking();
        rayon::ThreadPoolBuilder::new()
            .num_threads(1)
            .use_current_thread()
            .build_global()?;
        trace::install_hooks();
        let runtime = Builder::new_current_thread()
            .enable_time()
            .start_paused(true)
            .on_thread_start(|| {
                trace::record_violation(
                    "spawn_blocking started a thread; use onesum_runtime::run_blocking",
                )
            })
            .build()?;
        let simulation = block_on(&runtime, Simulation::start(plan));
        Ok(Self {
            runtime,
            simulation,
        })
    }

    fn run_seed(&self, seed: u64) -> SeedReport {
        set_generator(derive_rng(seed, "seed process", &[]));
        if let Some(simulation) = &self.simulation {
            block_on(&self.runtime, simulation.run_seed(seed));
        }
        trace::build_report(seed)
    }
}

/// Returns `None` if `future` panics.
fn block_on<T>(runtime: &Runtime, future: impl Future<Output = T>) -> Option<T> {
    catch_unwind(AssertUnwindSafe(|| runtime.block_on(future))).ok()
}

/// Runs `work` in a copy of this process, and waits for that process.
#[allow(
    unsafe_code,
    reason = "a prefix costs several times as much as a seed; see journal/deterministic-simulation.md"
)]
fn run_in_fork(work: impl FnOnce() -> Result<()>) -> Result<WaitStatus> {
    let thread_count = std::fs::read_dir("/proc/self/task")?.count();
    ensure!(
        thread_count == 1,
        "the simulation has {thread_count} threads; expected 1"
    );
    // SAFETY: the process has one thread, so the child inherits no lock that another thread holds.
    let child_id = unsafe { libc::fork() };
    ensure!(child_id >= 0, "cannot fork: {}", io::Error::last_os_error());
    let Some(child_id) = Pid::from_raw(child_id) else {
        std::process::exit(work().is_err().into());
    };
    let (_, status) =
        waitpid(Some(child_id), WaitOptions::empty())?.context("waitpid returned no status")?;
    Ok(status)
}

/// rustix calls the kernel directly, so this clock is not the constant one.
fn read_cpu_time() -> Result<Duration> {
    Ok(clock_gettime(ClockId::ProcessCPUTime).try_into()?)
}

fn print_report(report: &SeedReport) -> Result<()> {
    println!("{}", serde_json::to_string(report)?);
    Ok(())
}
