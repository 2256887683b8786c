//! The time to bring a round's checkpoints to one node: whole, through a tree, or by ranges.
//!
//! It runs the real [`CheckpointStore`] in virtual time, over links of limited bandwidth. Additions
//! take no time: they are 20 times as fast as a link, and overlap the reads.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, stream};
use onesum_storage::testing::MemoryBackend;
use onesum_storage::{
    Backend, BackendError, BlobName, BlobStore, CheckpointLocation, CheckpointStore,
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

/// At 2,000,000 values and `max_clients` of 500,000.
const CHECKPOINT_SIZE: usize = 16_000_000;
/// Bytes per second into and out of a machine, together.
const LINK_RATE: f64 = 350e6;
/// Transfers share a link in turns of this many bytes.
const CHUNK_SIZE: usize = 1 << 20;
/// A round trip and a disk access.
const REQUEST_LATENCY: Duration = Duration::from_millis(5);
/// From a partial sum's write until the next node has read its ledger record.
const HANDOVER_LATENCY: Duration = Duration::from_millis(20);

/// The time at which a machine's link has carried all chunks so far.
#[derive(Clone)]
struct Link(Arc<Mutex<Instant>>);

/// One node's connection to one store.
struct Connection {
    store: MemoryBackend,
    links: [Link; 2],
}

impl Connection {
    async fn transfer_bytes(&self, size: usize) {
        sleep(REQUEST_LATENCY).await;
        for offset in (0..size).step_by(CHUNK_SIZE) {
            let duration =
                Duration::from_secs_f64(CHUNK_SIZE.min(size - offset) as f64 / LINK_RATE);
            let [first, second] = self.links.each_ref().map(|link| {
                let mut free_at = link.0.lock();
                *free_at = Instant::now().max(*free_at) + duration;
                *free_at
            });
            sleep_until(first.max(second)).await;
        }
    }
}

#[async_trait]
impl Backend for Connection {
    fn get_name(&self) -> String {
        self.store.get_name()
    }

    async fn put(&self, name: &BlobName, content: Bytes) -> Result<(), BackendError> {
        self.transfer_bytes(content.len()).await;
        self.store.put(name, content).await
    }

    async fn get(&self, name: &BlobName) -> Result<Bytes, BackendError> {
        let content = self.store.get(name).await;
        (self.transfer_bytes(content.as_ref().map_or(0, Bytes::len))).await;
        content
    }

    async fn get_range(&self, name: &BlobName, range: Range<usize>) -> Result<Bytes, BackendError> {
        let content = self.store.get_range(name, range).await;
        (self.transfer_bytes(content.as_ref().map_or(0, Bytes::len))).await;
        content
    }

    async fn list(&self, directory: &str) -> Result<Vec<BlobName>, BackendError> {
        self.store.list(directory).await
    }

    async fn delete(&self, name: &BlobName) -> Result<(), BackendError> {
        self.store.delete(name).await
    }
}

/// Nodes that have each stored one checkpoint. The first is the finalizer.
struct Deployment {
    nodes: Vec<CheckpointStore>,
    checkpoints: Vec<CheckpointLocation>,
    /// Each blob is another slice of this, so that its digest and its stores differ.
    content: Bytes,
}

impl Deployment {
    async fn create(node_count: usize, store_count: usize) -> Self {
        let create_link = || Link(Arc::new(Instant::now().into()));
        let create_store = |index: usize| (MemoryBackend::new(index.to_string()), create_link());
        let stores = Vec::from_iter((0..store_count).map(create_store));
        let create_node = |_| {
            let node_link = create_link();
            let connections = stores.iter().cloned().map(|(store, store_link)| {
                let links = [node_link.clone(), store_link];
                Arc::new(Connection { store, links }) as _
            });
            let archive = BlobStore::from_backends(connections.collect()).unwrap();
            CheckpointStore::new(archive.stores().clone())
        };
        let mut content = vec![0; 2 * CHECKPOINT_SIZE];
        blake3::Hasher::new().finalize_xof().fill(&mut content);
        let mut this = Self {
            nodes: (0..node_count).map(create_node).collect(),
            checkpoints: Vec::new(),
            content: content.into(),
        };
        for index in 0..node_count {
            let location = this.store_sum(index, 0, CHECKPOINT_SIZE).await;
            this.checkpoints.push(location);
        }
        this
    }

    async fn store_sum(&self, node_index: usize, level: usize, size: usize) -> CheckpointLocation {
        let offset = level * self.nodes.len() + node_index;
        let content = self.content.slice(offset..offset + size);
        let written = self.nodes[node_index].put("checkpoints", content).await;
        sleep(HANDOVER_LATENCY).await;
        written.unwrap().location
    }

    async fn read_whole(&self, node_index: usize, locations: &[CheckpointLocation]) {
        let read = async |location| drop(self.nodes[node_index].get(location).await.unwrap());
        stream::iter(locations).for_each_concurrent(8, read).await;
    }

    async fn add_in_tree(&self, fan_in: usize) {
        let (mut locations, mut level) = (self.checkpoints.clone(), 0);
        while locations.len() > fan_in {
            level += 1;
            let groups = locations.chunks(fan_in).enumerate();
            locations = join_all(groups.map(async |(index, group)| {
                self.read_whole(index, group).await;
                self.store_sum(index, level, CHECKPOINT_SIZE).await
            }))
            .await;
        }
        self.read_whole(0, &locations).await;
    }

    async fn add_by_ranges(&self, range_count: usize) {
        let size = CHECKPOINT_SIZE / range_count;
        join_all((0..range_count).map(async |index| {
            let read = async |location| {
                let range = index * size..(index + 1) * size;
                let content = self.nodes[index].get_range(location, range, index).await;
                drop(content.unwrap());
            };
            let mut locations = Vec::from_iter(&self.checkpoints);
            locations.rotate_left(index * self.checkpoints.len() / range_count);
            let read_count = 4 * range_count.min(8);
            (stream::iter(locations).for_each_concurrent(read_count, read)).await;
            if index > 0 {
                self.read_whole(0, &[self.store_sum(index, 1, size).await])
                    .await;
            }
        }))
        .await;
    }
}

async fn print_duration(addition: impl Future<Output = ()>) {
    let start_time = Instant::now();
    addition.await;
    print!(" {:>6}", start_time.elapsed().as_millis());
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() {
    println!(
        "nodes stores | ms: whole, tree of 2 levels, of 3, ranges of 8 checkpoints, of 4, of 2"
    );
    for (node_count, store_count) in [(13, 3), (13, 5), (48, 12), (128, 16), (128, 32)] {
        print!("{node_count:>5} {store_count:>6} |");
        for level_count in [1.0, 2.0, 3.0] {
            let fan_in = (node_count as f64).powf(1.0 / level_count).ceil() as usize;
            let deployment = Deployment::create(node_count, store_count).await;
            print_duration(deployment.add_in_tree(fan_in)).await;
        }
        for checkpoints_per_range in [8, 4, 2] {
            let range_count = node_count.div_ceil(checkpoints_per_range);
            let deployment = Deployment::create(node_count, store_count).await;
            print_duration(deployment.add_by_ranges(range_count)).await;
        }
        println!();
    }
}
