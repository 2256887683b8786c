//! The seed checkers of recent rounds and models. One takes up to 5.5 MB, and tens of milliseconds to create.

use std::collections::VecDeque;
use std::sync::{Arc, Condvar, Mutex, PoisonError};

use onesum_crypto::{RoundParameters, SeedChecker};

use crate::workers::lock_mutex;

/// The memory of all checkers, including those in use. Any one is allowed.
const MAX_TOTAL_BYTES: usize = 6_000_000;

#[derive(Default)]
pub(super) struct SeedCheckerCache {
    /// Held while a batch waits for memory, so that later batches cannot keep that memory in use.
    turn: Mutex<()>,
    /// From the least to the most recently used.
    checkers: Mutex<VecDeque<(RoundParameters, Arc<SeedChecker>)>>,
    is_released: Condvar,
}

impl SeedCheckerCache {
    /// Calls `operation` with the checker of `parameters`. It may wait for other calls to end.
    pub fn use_checker<T>(
        &self,
        parameters: RoundParameters,
        operation: impl FnOnce(&SeedChecker) -> T,
    ) -> T {
        let checker = self.acquire_checker(parameters);
        let result = operation(&checker);
        let _checkers = lock_mutex(&self.checkers);
        drop(checker);
        self.is_released.notify_one();
        result
    }

    fn acquire_checker(&self, parameters: RoundParameters) -> Arc<SeedChecker> {
        let _turn = lock_mutex(&self.turn);
        let mut checkers = lock_mutex(&self.checkers);
        let index = checkers.iter().position(|(held, _)| *held == parameters);
        let checker = match index.and_then(|index| checkers.remove(index)) {
            Some((_, checker)) => checker,
            None => {
                while !checkers.is_empty()
                    && checkers
                        .iter()
                        .map(|(held, _)| SeedChecker::get_memory_size(held))
                        .sum::<usize>()
                        + SeedChecker::get_memory_size(&parameters)
                        > MAX_TOTAL_BYTES
                {
                    match checkers
                        .iter()
                        .position(|(_, held)| Arc::strong_count(held) == 1)
                    {
                        Some(index) => drop(checkers.remove(index)),
                        None => {
                            checkers = self
                                .is_released
                                .wait(checkers)
                                .unwrap_or_else(PoisonError::into_inner)
                        }
                    }
                }
                let checker = SeedChecker::new(&parameters);
                Arc::new(checker.expect("the operating system provides random bytes"))
            }
        };
        checkers.push_back((parameters, Arc::clone(&checker)));
        checker
    }
}
