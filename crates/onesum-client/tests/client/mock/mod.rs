//! Three mock aggregators over one shared state, behind a transport that injects faults.

mod catalogue;
mod faults;
mod rounds;
mod service;

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use onesum_client::{Client, ClientOptions, MemoryDevice};
use onesum_protocol::testing::Fixture;
use onesum_protocol::{Certificate, EpochChain, Outcome, Trust};
use parking_lot::Mutex;
use url::Url;

pub use catalogue::Deployment;
pub use faults::{Fault, LoggedRequest, Rule};
pub use rounds::{FinishedRound, PUBLISHED_DIMENSION, PUBLISHED_MODEL, get_published_round};
pub use service::State;

pub const NODE_COUNT: usize = 3;

pub struct Mock {
    pub fixture: Fixture,
    pub state: Mutex<State>,
    rules: Mutex<Vec<Rule>>,
    log: Mutex<Vec<LoggedRequest>>,
    served_bytes: AtomicUsize,
    /// Those from before the last link, whose keys `fixture` may lack.
    earlier_certificates: Vec<Certificate<Outcome>>,
}

impl Mock {
    pub fn new(dimension: u32) -> Arc<Self> {
        Self::with_fixture(Fixture::new(dimension))
    }

    pub fn with_fixture(fixture: Fixture) -> Arc<Self> {
        let first_round = fixture.trust.task.parameters().first_round;
        Arc::new(Self {
            fixture,
            state: Mutex::new(State::new(first_round)),
            rules: Mutex::default(),
            log: Mutex::default(),
            served_bytes: AtomicUsize::default(),
            earlier_certificates: Vec::new(),
        })
    }

    /// Creates a client of the first `node_count` aggregators, which starts at node 0 and knows the genesis.
    pub fn build_client(self: &Arc<Self>, node_count: usize) -> Client {
        self.build_client_with_caches(node_count, Vec::new())
    }

    /// Creates a client of one aggregator that has only the trust file.
    pub fn build_new_client(self: &Arc<Self>) -> Client {
        let urls = vec!["http://node0.invalid".parse().unwrap()];
        Client::with_transport(
            self.get_trust_file(),
            urls,
            self.clone(),
            ClientOptions::default(),
        )
        .unwrap()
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
        let genesis = self.fixture.trust.task.links()[..1].into();
        let trust = (self.fixture.trust).with_epochs(&EpochChain::from_links(genesis));
        Client::with_transport(trust.unwrap(), urls.collect(), self.clone(), options).unwrap()
    }

    /// Returns the trust without any link.
    pub fn get_trust_file(&self) -> Trust {
        (self.fixture.trust.with_epochs(&EpochChain::default())).unwrap()
    }

    pub fn build_device(&self) -> Arc<MemoryDevice> {
        Arc::new(MemoryDevice::new(self.fixture.derive_device(0)))
    }
}
