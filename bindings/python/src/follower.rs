//! An iterator over the outcome chain.

use std::sync::atomic::{AtomicU64, Ordering};

use onesum_client::{ClientError, Gap, OutcomeFollower, Wait};
use onesum_protocol::RoundNumber;
use parking_lot::Mutex;
use pyo3::IntoPyObjectExt;
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;

use crate::client::Client;
use crate::results::{Outcome, RoundResult, separate_gap};
use crate::runtime::{ProcessLocal, block_on};

/// What a [`Follower`] yields.
pub(crate) enum Item {
    Outcome,
    Result,
}

/// Yields each round once and in order, and the rest of a recovery's gap as one item. A call that raises does not advance.
#[pyclass(frozen, generic, module = "onesum")]
pub(crate) struct Follower {
    client: Py<Client>,
    item: Item,
    wait: Wait,
    next_round: AtomicU64,
    state: Mutex<FetchState>,
}

/// What a call of `__next__` holds while it waits.
struct FetchState {
    follower: ProcessLocal<OutcomeFollower>,
    /// An item that is not yet delivered, with the round after it.
    fetched: Option<(Py<PyAny>, RoundNumber)>,
}

#[pymethods]
impl Follower {
    /// The round that the iterator yields next.
    #[getter]
    fn next_round_number(&self) -> u64 {
        self.next_round.load(Ordering::Relaxed)
    }

    fn __iter__(this: PyRef<'_, Self>) -> PyRef<'_, Self> {
        this
    }

    fn __next__(&self, py: Python<'_>) -> PyResult<Option<Py<PyAny>>> {
        let mut state = (self.state.try_lock())
            .ok_or_else(|| PyRuntimeError::new_err("another call is advancing this follower"))?;
        if state.fetched.is_none() {
            state.fetched = self.fetch_item(py, &mut state.follower)?;
        }
        // The interpreter would run a pending signal's handler after the return, and drop the item.
        py.check_signals()?;
        Ok(state.fetched.take().map(|(item, next_round)| {
            self.next_round.store(next_round.0, Ordering::Relaxed);
            item
        }))
    }
}

impl Follower {
    pub fn new(client: Py<Client>, item: Item, first_round: RoundNumber, wait: Wait) -> Self {
        Self {
            client,
            item,
            wait,
            next_round: first_round.0.into(),
            state: Mutex::new(FetchState {
                follower: ProcessLocal::EMPTY,
                fetched: None,
            }),
        }
    }

    /// Returns the item of `next_round`, and the round after it.
    fn fetch_item(
        &self,
        py: Python<'_>,
        follower: &mut ProcessLocal<OutcomeFollower>,
    ) -> PyResult<Option<(Py<PyAny>, RoundNumber)>> {
        let (client, wait) = (self.client.get(), self.wait);
        let next_round = RoundNumber(self.next_round_number());
        let follower =
            follower.get_or_create(|| Ok(client.get_inner(py)?.follow_outcomes(next_round)))?;
        // The previous call's export may have raised after the fetch.
        if follower.next_round() != next_round {
            *follower = client.get_inner(py)?.follow_outcomes(next_round);
        }
        let item =
            match self.item {
                Item::Outcome => block_on(py, stop_at_pending(follower.fetch_next_outcome(wait)))?
                    .map(|outcome| match outcome {
                        Ok(outcome) => Outcome::from(&outcome).into_py_any(py),
                        Err(gap) => Outcome::from_gap(gap, gap.last_round()).into_py_any(py),
                    }),
                Item::Result => block_on(py, stop_at_pending(follower.fetch_next_result(wait)))?
                    .map(|result| match result {
                        Ok(result) => RoundResult::export(py, result)?.into_py_any(py),
                        Err(gap) => {
                            RoundResult::export_gap(py, gap, gap.last_round())?.into_py_any(py)
                        }
                    }),
            };
        Ok(item.transpose()?.map(|item| (item, follower.next_round())))
    }
}

async fn stop_at_pending<T>(
    fetch: impl Future<Output = Result<T, ClientError>>,
) -> Result<Option<Result<T, Gap>>, ClientError> {
    match separate_gap(fetch).await {
        Err(error) if error.is_end_of_chain() => Ok(None),
        result => result.map(Some),
    }
}
