//! Rules that select storage calls, and the faults that they inject.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

/// Injects faults into the ledgers and backends that it wraps. Clones share their rules.
///
/// The first active rule that matches a call decides its fault.
#[derive(Clone, Default)]
pub struct FaultInjector(Arc<Mutex<InjectorState>>);

/// What happens to a matching call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// The call fails without effect.
    FailBefore,
    /// The call takes effect, then fails.
    FailAfter,
    /// The call fails at once, and takes effect on [`FaultHandle::release`].
    ApplyLate,
    /// The call waits for [`FaultHandle::release`], then takes effect and succeeds.
    BlockBefore,
    /// The call takes effect, then waits for [`FaultHandle::release`] and succeeds.
    BlockAfter,
}

/// The method that a [`Call`] invokes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CallKind {
    /// [`Ledger::get`](crate::Ledger::get).
    Get,
    /// [`Ledger::scan`](crate::Ledger::scan) or [`Ledger::read_snapshot`](crate::Ledger::read_snapshot).
    Scan,
    /// The delivery of one commit by [`Ledger::watch`](crate::Ledger::watch).
    Watch,
    /// [`Ledger::commit`](crate::Ledger::commit).
    Commit,
    /// [`Ledger::maintain`](crate::Ledger::maintain).
    Maintain,
    /// [`Backend::put`](crate::Backend::put).
    PutBlob,
    /// [`Backend::get`](crate::Backend::get).
    GetBlob,
    /// [`Backend::list`](crate::Backend::list).
    ListBlobs,
    /// [`Backend::delete`](crate::Backend::delete).
    DeleteBlob,
    /// [`Volume::read_label`](crate::Volume::read_label).
    ReadLabel,
    /// [`Volume::write_label`](crate::Volume::write_label).
    WriteLabel,
}

/// One call to a wrapped ledger or backend.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Call {
    /// The method.
    pub kind: CallKind,
    /// The key, prefix, blob name or directory. For a commit, those of all its operations or changes.
    pub keys: Vec<String>,
}

/// Observes and ends one rule. Dropping it leaves the rule active.
#[derive(Clone)]
pub struct FaultHandle {
    trigger_count: watch::Sender<usize>,
    released: CancellationToken,
    late_effects: TaskTracker,
}

#[derive(Default)]
struct InjectorState {
    rules: Vec<Rule>,
    calls: Vec<Call>,
    received_bytes: u64,
}

struct Rule {
    fault: Fault,
    predicate: Box<dyn FnMut(&Call) -> bool + Send>,
    remaining_count: usize,
    handle: FaultHandle,
}

impl FaultInjector {
    /// Returns an injector without rules.
    pub fn new() -> Self {
        Self::default()
    }

    /// Injects `fault` into the next call that satisfies `predicate`, which may keep a count in
    /// order to select a later call.
    pub fn inject_once(
        &self,
        fault: Fault,
        predicate: impl FnMut(&Call) -> bool + Send + 'static,
    ) -> FaultHandle {
        self.add_rule(fault, Box::new(predicate), 1)
    }

    /// Injects `fault` into every call that satisfies `predicate`, until [`FaultHandle::release`].
    pub fn inject_always(
        &self,
        fault: Fault,
        predicate: impl FnMut(&Call) -> bool + Send + 'static,
    ) -> FaultHandle {
        self.add_rule(fault, Box::new(predicate), usize::MAX)
    }

    /// Returns the calls, with or without a fault, since the last use of this method.
    pub fn take_calls(&self) -> Vec<Call> {
        std::mem::take(&mut self.0.lock().calls)
    }

    /// Raises the count of [`Ledger::count_received_bytes`](crate::Ledger::count_received_bytes).
    pub fn add_received_bytes(&self, byte_count: u64) {
        self.0.lock().received_bytes += byte_count;
    }

    pub(super) fn count_received_bytes(&self) -> u64 {
        self.0.lock().received_bytes
    }

    /// Runs `effect` under the fault that the rules select for `call`.
    pub(super) async fn run_call<T: 'static, E: 'static>(
        &self,
        call: Call,
        create_error: fn(String) -> E,
        effect: impl Future<Output = Result<T, E>> + Send + 'static,
    ) -> Result<T, E> {
        let Some((fault, handle)) = self.select_fault(call) else {
            // No real call is ready at its first poll, so none may win a `select!` that way here.
            tokio::task::yield_now().await;
            return effect.await;
        };
        let error = || Err(create_error(format!("injected fault {fault:?}")));
        match fault {
            Fault::FailBefore => {
                handle.record_trigger();
                error()
            }
            Fault::FailAfter => {
                let _ = effect.await;
                handle.record_trigger();
                error()
            }
            Fault::ApplyLate => {
                let released = handle.released.clone();
                handle.late_effects.spawn(async move {
                    released.cancelled().await;
                    let _ = effect.await;
                });
                handle.record_trigger();
                error()
            }
            Fault::BlockBefore => {
                handle.record_trigger();
                handle.released.cancelled().await;
                effect.await
            }
            Fault::BlockAfter => {
                let result = effect.await;
                handle.record_trigger();
                handle.released.cancelled().await;
                result
            }
        }
    }

    fn add_rule(
        &self,
        fault: Fault,
        predicate: Box<dyn FnMut(&Call) -> bool + Send>,
        remaining_count: usize,
    ) -> FaultHandle {
        let handle = FaultHandle {
            trigger_count: watch::Sender::new(0),
            released: CancellationToken::new(),
            late_effects: TaskTracker::new(),
        };
        // A closed tracker still accepts tasks, and `wait` returns once it is empty.
        handle.late_effects.close();
        self.0.lock().rules.push(Rule {
            fault,
            predicate,
            remaining_count,
            handle: handle.clone(),
        });
        handle
    }

    fn select_fault(&self, call: Call) -> Option<(Fault, FaultHandle)> {
        let mut state = self.0.lock();
        state
            .rules
            .retain(|rule| rule.remaining_count > 0 && !rule.handle.released.is_cancelled());
        let selected = state.rules.iter_mut().find_map(|rule| {
            (rule.predicate)(&call).then(|| {
                rule.remaining_count -= 1;
                (rule.fault, rule.handle.clone())
            })
        });
        state.calls.push(call);
        selected
    }
}

impl Call {
    /// Returns whether this call can update a copy of the ledger.
    pub fn is_scan_or_watch(&self) -> bool {
        matches!(self.kind, CallKind::Scan | CallKind::Watch)
    }

    /// Returns whether this call has `kind` and a key that contains `fragment`.
    pub fn matches(&self, kind: CallKind, fragment: &str) -> bool {
        self.kind == kind && self.keys.iter().any(|key| key.contains(fragment))
    }
}

impl FaultHandle {
    /// Waits until a call has reached the fault. For `FailAfter` and `BlockAfter`, that call has
    /// taken effect.
    pub async fn wait_until_triggered(&self) {
        // This fails only if every sender is dropped, and `self` holds one.
        let _ = self
            .trigger_count
            .subscribe()
            .wait_for(|&count| count > 0)
            .await;
    }

    /// Returns the count of calls that have reached the fault.
    pub fn get_trigger_count(&self) -> usize {
        *self.trigger_count.borrow()
    }

    /// Ends the rule, resumes its blocked calls, and waits until its late calls have taken effect.
    pub async fn release(&self) {
        self.released.cancel();
        self.late_effects.wait().await;
    }

    fn record_trigger(&self) {
        self.trigger_count.send_modify(|count| *count += 1);
    }
}
