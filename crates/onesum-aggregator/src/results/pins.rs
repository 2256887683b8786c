//! Bounds the recent files that slow downloads keep in memory after the cache has dropped them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use onesum_protocol::RoundNumber;
use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

/// The `ROUND_COUNT` of the downloads of results.
pub(crate) const MAX_PINNED_ROUND_COUNT: u64 = 5;

/// The downloads that started while their round was recent. One is closed when another starts for
/// the round `ROUND_COUNT` later. It resumes by range, under the limit on files of old rounds.
#[derive(Default)]
pub(crate) struct DownloadPins<const ROUND_COUNT: u64 = MAX_PINNED_ROUND_COUNT>(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// Each download's token, with the time of its start.
    close_tokens: BTreeMap<(RoundNumber, u64), (CancellationToken, Instant)>,
    download_count: u64,
}

struct PinnedFile {
    bytes: Bytes,
    state: Arc<Mutex<State>>,
    key: (RoundNumber, u64),
}

impl<const ROUND_COUNT: u64> DownloadPins<ROUND_COUNT> {
    /// Records a download of `bytes` for as long as any part of the result is alive.
    pub fn pin_file(
        &self,
        round: RoundNumber,
        bytes: Bytes,
        close_token: CancellationToken,
    ) -> Bytes {
        let mut state = self.0.lock();
        while let Some(oldest) = state.close_tokens.first_entry()
            && oldest.key().0.advance_by(ROUND_COUNT) <= round
        {
            oldest.remove().0.cancel();
        }
        state.download_count += 1;
        let key = (round, state.download_count);
        state
            .close_tokens
            .insert(key, (close_token, Instant::now()));
        let state = Arc::clone(&self.0);
        Bytes::from_owner(PinnedFile { bytes, state, key })
    }

    /// Closes the downloads that have lasted `max_duration` or longer.
    pub fn close_slow_downloads(&self, max_duration: Duration) {
        for (close_token, started_at) in self.0.lock().close_tokens.values() {
            if started_at.elapsed() >= max_duration {
                close_token.cancel();
            }
        }
    }
}

impl AsRef<[u8]> for PinnedFile {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for PinnedFile {
    fn drop(&mut self) {
        self.state.lock().close_tokens.remove(&self.key);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_unfinished_downloads_of_much_earlier_rounds_are_closed() {
        let pins = <DownloadPins>::default();
        let start_download = |round| {
            let token = CancellationToken::new();
            (
                pins.pin_file(RoundNumber(round), "sum".into(), token.clone())
                    .slice(1..),
                token,
            )
        };
        let (_, finished) = start_download(1);
        let [slow, later] = [1, 2].map(start_download);
        start_download(1 + MAX_PINNED_ROUND_COUNT);
        assert_eq!(
            [finished, slow.1, later.1].map(|token| token.is_cancelled()),
            [false, true, false]
        );
    }

    #[tokio::test(start_paused = true)]
    async fn only_downloads_that_reach_the_max_duration_are_closed() {
        let (pins, max_duration) = (<DownloadPins>::default(), Duration::from_secs(5));
        let (mut tokens, mut files) = (Vec::new(), Vec::new());
        for _ in 0..2 {
            let token = CancellationToken::new();
            files.push(pins.pin_file(RoundNumber::FIRST, "page".into(), token.clone()));
            tokens.push(token);
            tokio::time::advance(max_duration / 2).await;
        }
        pins.close_slow_downloads(max_duration);
        assert!(tokens[0].is_cancelled() && !tokens[1].is_cancelled());
    }
}
