//! Resolves the names of other nodes.
//!
//! The system's resolver takes 5 s to pass a silent nameserver, which is longer than a connection
//! may take. So a lookup outlives the connection that began it, and its answer serves later ones.
//! An outdated address does no harm, because TLS verifies the name.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};
use std::{io, thread};

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::timeout;

/// How long after a lookup's start connections turn to the previous answer.
const FRESH_ANSWER_TIMEOUT: Duration = Duration::from_millis(250);

/// The names come from a node's config and its ledger, which bounds their number.
static NAMES: LazyLock<Mutex<HashMap<String, Arc<NameResolver>>>> = LazyLock::new(Mutex::default);

/// Returns the addresses of `name`, with port 0: the previous ones if the lookup is slow or fails.
pub async fn resolve_name(name: String) -> io::Result<std::vec::IntoIter<SocketAddr>> {
    let resolver = Arc::clone(NAMES.lock().entry(name.clone()).or_default());
    let look_up = move || {
        Ok((name, 0)
            .to_socket_addrs()?
            .map(|entry| entry.ip())
            .collect())
    };
    let addresses = resolver.resolve_with(look_up).await?;
    let addresses: Vec<_> = (addresses.into_iter().map(|ip| (ip, 0).into())).collect();
    Ok(addresses.into_iter())
}

/// Waits for the lookup of each URL's name, so that the first connection has an answer. A command
/// needs this, since it does not repeat its calls. Those calls report a name that has none.
pub async fn resolve_url_names(urls: impl IntoIterator<Item = impl AsRef<str>>) {
    let names = (urls.into_iter())
        .filter_map(|url| Some(reqwest::Url::parse(url.as_ref()).ok()?.domain()?.to_owned()));
    futures::future::join_all(names.map(resolve_name)).await;
}

/// [`resolve_name`] for `reqwest`.
pub(crate) struct ReqwestResolver;

impl reqwest::dns::Resolve for ReqwestResolver {
    fn resolve(&self, name: reqwest::dns::Name) -> reqwest::dns::Resolving {
        let addresses = resolve_name(name.as_str().to_owned());
        Box::pin(async { Ok(Box::new(addresses.await?) as reqwest::dns::Addrs) })
    }
}

#[derive(Default)]
struct NameResolver(watch::Sender<State>);

#[derive(Default)]
struct State {
    /// When the lookup in progress began.
    lookup_start: Option<Instant>,
    addresses: Option<Vec<IpAddr>>,
    last_error: String,
}

impl NameResolver {
    async fn resolve_with(
        self: Arc<Self>,
        look_up: impl FnOnce() -> io::Result<Vec<IpAddr>> + Send + 'static,
    ) -> io::Result<Vec<IpAddr>> {
        let mut start_time = Ok(Instant::now());
        self.0.send_if_modified(|state| {
            start_time = state
                .lookup_start
                .map_or_else(|| Arc::clone(&self).start_lookup(look_up), Ok);
            state.lookup_start = start_time.as_ref().ok().copied();
            false
        });
        let start_time = start_time?;
        let wait_time = match self.0.borrow().addresses {
            Some(_) => FRESH_ANSWER_TIMEOUT.saturating_sub(start_time.elapsed()),
            None => Duration::MAX,
        };
        let mut receiver = self.0.subscribe();
        let completion = receiver.wait_for(|state| state.lookup_start != Some(start_time));
        drop(timeout(wait_time, completion).await);
        let state = self.0.borrow();
        (state.addresses.clone()).ok_or_else(|| io::Error::other(state.last_error.clone()))
    }

    /// A thread of the runtime would delay the runtime's shutdown.
    fn start_lookup(
        self: Arc<Self>,
        look_up: impl FnOnce() -> io::Result<Vec<IpAddr>> + Send + 'static,
    ) -> io::Result<Instant> {
        thread::Builder::new().spawn(move || {
            let result = look_up();
            self.0.send_modify(|state| {
                state.lookup_start = None;
                match result {
                    Ok(addresses) => state.addresses = Some(addresses),
                    Err(error) => state.last_error = error.to_string(),
                }
            });
        })?;
        Ok(Instant::now())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use futures::FutureExt;

    use super::*;

    const OLD: [IpAddr; 1] = [IpAddr::V4(std::net::Ipv4Addr::new(192, 0, 2, 1))];
    const NEW: [IpAddr; 1] = [IpAddr::V4(std::net::Ipv4Addr::new(192, 0, 2, 2))];

    /// Returns a call whose lookup, if it makes one, ends with what the sender sends.
    fn start_call(
        resolver: &Arc<NameResolver>,
    ) -> (
        mpsc::Sender<io::Result<Vec<IpAddr>>>,
        impl Future<Output = io::Result<Vec<IpAddr>>> + use<>,
    ) {
        let (sender, receiver) = mpsc::channel();
        let look_up = move || receiver.recv().map_err(io::Error::other)?;
        (sender, Arc::clone(resolver).resolve_with(look_up))
    }

    async fn wait_until_idle(resolver: &NameResolver) {
        let mut receiver = resolver.0.subscribe();
        drop(
            receiver
                .wait_for(|state| state.lookup_start.is_none())
                .await,
        );
    }

    #[tokio::test]
    async fn a_slow_lookup_outlives_its_caller_and_serves_later_ones() {
        let resolver = Arc::<NameResolver>::default();
        let (first_answer, call) = start_call(&resolver);
        assert!(call.now_or_never().is_none());
        first_answer.send(Ok(OLD.into())).unwrap();
        wait_until_idle(&resolver).await;

        let (second_answer, call) = start_call(&resolver);
        assert_eq!(call.await.unwrap(), OLD);
        second_answer.send(Ok(NEW.into())).unwrap();
        wait_until_idle(&resolver).await;
        let (_silent, call) = start_call(&resolver);
        assert_eq!(call.await.unwrap(), NEW);
    }

    #[tokio::test]
    async fn a_failed_lookup_is_an_error_only_without_an_earlier_answer() {
        let resolver = Arc::<NameResolver>::default();
        let fail = || Err(io::Error::other("no such name"));
        let error = Arc::clone(&resolver).resolve_with(fail).await.unwrap_err();
        assert_eq!(error.to_string(), "no such name");
        let answer = Arc::clone(&resolver).resolve_with(|| Ok(OLD.into())).await;
        assert_eq!(answer.unwrap(), OLD);
        assert_eq!(resolver.resolve_with(fail).await.unwrap(), OLD);
    }
}
