//! Three mock aggregators over one shared state, behind a transport that injects faults.

mod faults;
mod rounds;
mod service;

use std::sync::Arc;

use onesum_client::{Client, ClientOptions, MemoryDevice};
use onesum_protocol::testing::Fixture;
use onesum_protocol::{EpochChain, RoundNumber, Trust};
use parking_lot::Mutex;
use url::Url;

pub use faults::{Fault, LoggedRequest, Rule};
pub use rounds::{FinishedRound, PUBLISHED_DIMENSION, PUBLISHED_MODEL, get_published_round};
pub use service::State;

pub const NODE_COUNT: usize = 3;

pub struct Mock {
    pub fixture: Fixture,
    pub state: Mutex<State>,
    rules: Mutex<Vec<Rule>>,
    log: Mutex<Vec<LoggedRequest>>,
}

impl Mock {
    pub fn new(dimension: u32) -> Arc<Self> {
        Self::with_fixture(Fixture::new(dimension))
    }

    pub fn with_fixture(fixture: Fixture) -> Arc<Self> {
        let epoch = fixture.trust.task.epoch();
        let first_round = epoch.map_or(RoundNumber::FIRST, |epoch| epoch.parameters.first_round);
        Arc::new(Self {
            fixture,
            state: Mutex::new(State::new(first_round)),
            rules: Mutex::default(),
            log: Mutex::default(),
        })
    }

    /// Creates a client of the first `node_count` aggregators, which starts at node 0 and epoch 0.
    pub fn build_client(self: &Arc<Self>, node_count: usize) -> Client {
        self.build_client_with_caches(node_count, Vec::new())
    }

    /// Creates a client of all aggregators, with `node9` as its download URL.
    pub fn build_cached_client(self: &Arc<Self>) -> Client {
        self.build_client_with_caches(NODE_COUNT, vec!["http://node9.invalid".parse().unwrap()])
    }

    fn build_client_with_caches(
        self: &Arc<Self>,
        node_count: usize,
        download_urls: Vec<Url>,
    ) -> Client {
        let urls =
            (0..node_count).map(|node| format!("http://node{node}.invalid").parse().unwrap());
        let options = ClientOptions {
            shuffle_urls: false,
            download_urls,
            ..ClientOptions::default()
        };
        Client::with_transport(self.get_trust_file(), urls.collect(), self.clone(), options)
            .unwrap()
    }

    /// Returns the trust of epoch 0.
    pub fn get_trust_file(&self) -> Trust {
        (self.fixture.trust.with_epochs(&EpochChain::default())).unwrap()
    }

    pub fn build_device(&self) -> Arc<MemoryDevice> {
        Arc::new(MemoryDevice::new(self.fixture.derive_device(0)))
    }
}
