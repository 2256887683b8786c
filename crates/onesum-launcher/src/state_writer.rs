//! Stores the enclave's states on a thread of its own, so that the enclave never waits for the disk.
//!
//! Invariant: a held reply leaves only once the state that the enclave had when it made the reply,
//! or a later one, is durable. Replies that wait at the same time share one store.

use std::sync::mpsc::{Receiver, Sender, channel};
use std::{io, thread};

use onesum_enclave::message::{Refusal, Reply};
use onesum_protocol::Document;

use crate::calls::Caller;

/// The writer's thread ends once this is dropped and the queue is empty. The callers' slots bound the queue.
pub(crate) struct StateWriter<S>(Sender<QueuedItem<S>>);

enum QueuedItem<S> {
    State(S),
    Reply(Caller, Vec<u8>),
}

impl<S: Send + 'static> StateWriter<S> {
    /// `store_state` must return `Ok` only for a state that survives a power loss.
    pub fn spawn<'scope>(
        scope: &'scope thread::Scope<'scope, '_>,
        store_state: impl FnMut(&S) -> io::Result<()> + Send + 'scope,
    ) -> io::Result<Self> {
        let (sender, receiver) = channel();
        let builder = thread::Builder::new().name("state-writer".into());
        builder.spawn_scoped(scope, move || run_writer(&receiver, store_state))?;
        Ok(Self(sender))
    }

    pub fn queue_state(&self, sealed_state: S) -> io::Result<()> {
        self.queue_item(QueuedItem::State(sealed_state))
    }

    /// Sends `reply` once the last queued state is durable, or a refusal if its store fails.
    pub fn hold_reply(&self, caller: Caller, reply: Vec<u8>) -> io::Result<()> {
        self.queue_item(QueuedItem::Reply(caller, reply))
    }

    fn queue_item(&self, item: QueuedItem<S>) -> io::Result<()> {
        (self.0.send(item)).map_err(|_| io::Error::other("the state writer has stopped"))
    }
}

fn run_writer<S>(
    queue: &Receiver<QueuedItem<S>>,
    mut store_state: impl FnMut(&S) -> io::Result<()>,
) {
    // A failed store may have applied, so it is repeated before every later reply.
    let mut unstored_state = None;
    while let Ok(first_item) = queue.recv() {
        let mut replies = Vec::new();
        for item in std::iter::once(first_item).chain(queue.try_iter()) {
            match item {
                QueuedItem::State(sealed_state) => unstored_state = Some(sealed_state),
                QueuedItem::Reply(caller, reply) => replies.push((caller, reply)),
            }
        }
        let error = (unstored_state.as_ref()).and_then(|state| store_state(state).err());
        unstored_state.take_if(|_| error.is_none());
        for (caller, reply) in replies {
            caller.send_reply(match &error {
                Some(error) => Reply::Refused(Refusal::StorageFailed(error.to_string())).to_bytes(),
                None => reply,
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot;

    use super::*;

    /// Runs `test` with a disk that reports each store's state, and then waits for its result.
    fn run_with_disk(
        test: impl FnOnce(&StateWriter<Vec<u8>>, Receiver<Vec<u8>>, Sender<io::Result<()>>),
    ) {
        let ((state_sender, states), (results, result_receiver)) = (channel(), channel());
        thread::scope(|scope| {
            let store_state = move |state: &Vec<u8>| {
                state_sender.send(state.to_vec()).unwrap();
                result_receiver.recv().unwrap()
            };
            test(
                &StateWriter::spawn(scope, store_state).unwrap(),
                states,
                results,
            );
        });
    }

    fn hold_reply(writer: &StateWriter<Vec<u8>>) -> oneshot::Receiver<Vec<u8>> {
        let (reply_sender, receiver) = oneshot::channel();
        let caller = Caller {
            is_job: false,
            reply_sender,
            start_sender: None,
            slot: None,
        };
        writer.hold_reply(caller, b"reply".into()).unwrap();
        receiver
    }

    #[test]
    fn replies_wait_for_their_state_and_share_one_store() {
        run_with_disk(|writer, states, results| {
            writer.queue_state(vec![1]).unwrap();
            assert_eq!(states.recv().unwrap(), [1]);
            let mut replies = [2, 3].map(|state| {
                writer.queue_state(vec![state]).unwrap();
                hold_reply(writer)
            });
            results.send(Ok(())).unwrap();
            assert_eq!(states.recv().unwrap(), [3]);
            assert!(replies.iter_mut().all(|reply| reply.try_recv().is_err()));
            results.send(Ok(())).unwrap();
            for reply in replies.into_iter().chain([hold_reply(writer)]) {
                assert_eq!(reply.blocking_recv().unwrap(), b"reply");
            }
            assert!(states.try_recv().is_err());
        });
    }

    #[test]
    fn a_failed_store_refuses_replies_until_its_repetition_succeeds() {
        run_with_disk(|writer, states, results| {
            writer.queue_state(vec![1]).unwrap();
            assert_eq!(states.recv().unwrap(), [1]);
            let reply = hold_reply(writer);
            for _ in 0..2 {
                results.send(Err(io::Error::other("full"))).unwrap();
            }
            let refusal = Reply::Refused(Refusal::StorageFailed("full".into()));
            assert_eq!(reply.blocking_recv().unwrap(), refusal.to_bytes());
            results.send(Ok(())).unwrap();
            assert_eq!(hold_reply(writer).blocking_recv().unwrap(), b"reply");
            assert_eq!(states.try_iter().collect::<Vec<_>>(), [[1], [1]]);
        });
    }
}
