//! Rounds have deadlines, so only as many tests run at once as the machine has cores for.

use std::sync::LazyLock;

use tokio::sync::{Semaphore, SemaphorePermit};

const CORES_PER_TEST: usize = 4;

static RUNNING_TESTS: LazyLock<Semaphore> = LazyLock::new(|| {
    let core_count = std::thread::available_parallelism().unwrap().get();
    Semaphore::new((core_count / CORES_PER_TEST).max(1))
});

pub async fn reserve_cores() -> SemaphorePermit<'static> {
    RUNNING_TESTS.acquire().await.unwrap()
}
