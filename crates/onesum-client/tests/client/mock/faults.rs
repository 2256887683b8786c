//! The mock's transport: applies the first matching rule to each request, and logs it.

use std::future::pending;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, stream};
use http::header::{AGE, RETRY_AFTER};
use http::{HeaderMap, Request, Response};
use onesum_client::{BodyStream, Client, RequestError, Transport};
use onesum_protocol::api::ErrorCode;
use tokio::time::{Instant, sleep};

use super::Mock;
use super::service::{encode_problem, reject};

#[derive(Clone)]
pub enum Fault {
    RefuseConnection,
    Hang,
    /// Answers without processing the request, with `Retry-After` in seconds.
    Reject(ErrorCode, Option<u64>),
    Answer(u16, Vec<u8>),
    /// Discards the chunks that it can read within `delay`, and then gives this status and body.
    AnswerAfter {
        delay: Duration,
        reply: (u16, Vec<u8>),
    },
    /// Processes the request, then breaks the connection.
    LoseReply,
    /// Processes the request, and never answers.
    WithholdReply,
    /// Processes the request, then answers with this error.
    MisreportAs(ErrorCode),
    /// Gives this status 200 body, or else the service's reply, with an `Age` header in seconds.
    AnswerFromCache(Option<Vec<u8>>, u64),
    EditReply(fn(&mut Vec<u8>)),
    CutUploadAfter {
        chunk_count: usize,
    },
    StallUploadAfter {
        chunk_count: usize,
    },
    /// Takes chunks into a buffer, as a socket does, and delivers them slowly.
    ThrottleUpload {
        buffer_chunk_count: usize,
        bytes_per_second: u32,
    },
    /// Delivers some chunks slowly, then breaks the connection.
    ThrottleAndCutUpload {
        chunk_count: usize,
        bytes_per_second: u32,
    },
    CutReplyAfter {
        byte_count: usize,
    },
    StallReplyAfter {
        byte_count: usize,
    },
    /// Sends a few wrong bytes, then breaks the connection.
    CorruptAndCutReply,
    EndlessReply,
}

pub struct Rule {
    /// Each space-separated word must occur in "METHOD URL$".
    pattern: &'static str,
    remaining_count: usize,
    fault: Fault,
}

#[derive(Clone)]
pub struct LoggedRequest {
    pub line: String,
    pub sent_at: Instant,
    pub headers: HeaderMap,
    body_bytes: Arc<AtomicUsize>,
}

impl Mock {
    pub fn inject_once(&self, pattern: &'static str, fault: Fault) {
        self.inject_times(pattern, 1, fault);
    }

    pub fn inject_always(&self, pattern: &'static str, fault: Fault) {
        self.inject_times(pattern, usize::MAX, fault);
    }

    pub fn inject_times(&self, pattern: &'static str, remaining_count: usize, fault: Fault) {
        self.rules.lock().push(Rule {
            pattern,
            remaining_count,
            fault,
        });
    }

    /// Has `client` fetch the open round, as it does before an upload, without faults or a log entry.
    pub async fn prime_client(&self, client: &Client) {
        let rules = std::mem::take(&mut *self.rules.lock());
        client.fetch_open_round().await.unwrap();
        *self.rules.lock() = rules;
        self.log.lock().pop();
    }

    pub fn has_fault(&self, pattern: &str) -> bool {
        (self.rules.lock().iter()).any(|rule| rule.pattern == pattern && rule.remaining_count > 0)
    }

    pub fn clear_faults(&self) {
        self.rules.lock().clear();
    }

    pub fn list_requests(&self, pattern: &str) -> Vec<LoggedRequest> {
        self.log
            .lock()
            .iter()
            .filter(|request| is_match(pattern, &request.line))
            .cloned()
            .collect()
    }

    pub fn count_requests(&self, pattern: &str) -> usize {
        self.list_requests(pattern).len()
    }

    /// Sums the body bytes that were taken from clients.
    pub fn count_uploaded_bytes(&self) -> usize {
        self.log
            .lock()
            .iter()
            .map(|request| request.body_bytes.load(Ordering::Relaxed))
            .sum()
    }

    /// Sums the body bytes of all replies.
    pub fn count_served_bytes(&self) -> usize {
        self.served_bytes.load(Ordering::Relaxed)
    }

    fn take_fault(&self, line: &str) -> Option<Fault> {
        let mut rules = self.rules.lock();
        let rule = rules
            .iter_mut()
            .find(|rule| rule.remaining_count > 0 && is_match(rule.pattern, line))?;
        rule.remaining_count -= 1;
        Some(rule.fault.clone())
    }
}

#[async_trait]
impl Transport for Mock {
    async fn send(
        &self,
        request: Request<Option<BodyStream>>,
    ) -> Result<Response<BodyStream>, RequestError> {
        let line = format!("{} {}$", request.method(), request.uri());
        let node = request.uri().host().unwrap()["node".len()..][..1]
            .parse()
            .unwrap();
        let fault = self.take_fault(&line);
        let body_bytes = Arc::<AtomicUsize>::default();
        self.log.lock().push(LoggedRequest {
            line,
            sent_at: Instant::now(),
            headers: request.headers().clone(),
            body_bytes: body_bytes.clone(),
        });
        let count_chunk = move |chunk: &io::Result<Bytes>| {
            body_bytes.fetch_add(chunk.as_ref().unwrap().len(), Ordering::Relaxed);
        };
        let request = request
            .map(|body| body.map(|body| disturb_upload(body.inspect(count_chunk).boxed(), &fault)));

        let (status, mut body) = match &fault {
            Some(Fault::RefuseConnection) => {
                return Err(RequestError::Connection("connection refused".into()));
            }
            Some(Fault::Hang) => pending().await,
            Some(Fault::Reject(code, _)) => encode_problem(&reject(*code)),
            Some(Fault::Answer(status, body)) => (*status, body.clone()),
            Some(Fault::AnswerFromCache(Some(body), _)) => (200, body.clone()),
            Some(Fault::AnswerAfter { delay, reply }) => {
                let body = stream::iter(request.into_body()).flatten();
                (body
                    .chain(stream::pending())
                    .take_until(sleep(*delay))
                    .count())
                .await;
                reply.clone()
            }
            _ => self.serve(node, request).await,
        };
        let mut response = Response::builder().status(status);
        let mut tail = stream::empty().boxed();
        match fault {
            Some(
                Fault::LoseReply
                | Fault::CutUploadAfter { .. }
                | Fault::ThrottleAndCutUpload { .. },
            ) => {
                return Err(RequestError::Connection("connection reset".into()));
            }
            Some(Fault::WithholdReply) => pending().await,
            Some(Fault::Reject(_, Some(seconds))) => {
                response = response.header(RETRY_AFTER, seconds)
            }
            Some(Fault::MisreportAs(code)) => {
                let (status, problem) = encode_problem(&reject(code));
                (response, body) = (response.status(status), problem);
            }
            Some(Fault::AnswerFromCache(_, seconds)) => response = response.header(AGE, seconds),
            Some(Fault::EditReply(edit)) => edit(&mut body),
            Some(Fault::CutReplyAfter { byte_count }) if byte_count < body.len() => {
                body.truncate(byte_count);
                tail = reset_stream();
            }
            Some(Fault::CorruptAndCutReply) => (body, tail) = (vec![0xff; 8], reset_stream()),
            Some(Fault::StallReplyAfter { byte_count }) => {
                body.truncate(byte_count);
                tail = stream::pending().boxed();
            }
            Some(Fault::EndlessReply) => {
                body.clear();
                tail = stream::repeat_with(|| Ok(vec![0; 4096].into())).boxed()
            }
            _ => {}
        }
        self.served_bytes.fetch_add(body.len(), Ordering::Relaxed);
        Ok(response
            .body(stream::iter([Ok(body.into())]).chain(tail).boxed())
            .unwrap())
    }
}

fn disturb_upload(body: BodyStream, fault: &Option<Fault>) -> BodyStream {
    match *fault {
        Some(Fault::CutUploadAfter { chunk_count }) => body.take(chunk_count).boxed(),
        Some(Fault::StallUploadAfter { chunk_count }) => {
            body.take(chunk_count).chain(stream::pending()).boxed()
        }
        Some(Fault::ThrottleUpload {
            buffer_chunk_count,
            bytes_per_second,
        }) => {
            let deliver = move |chunk: io::Result<Bytes>| async move {
                sleep(Duration::from_secs(chunk.as_ref().unwrap().len() as u64) / bytes_per_second)
                    .await;
                chunk
            };
            let (sender, buffer) = futures::channel::mpsc::channel(buffer_chunk_count);
            tokio::spawn(body.map(Ok).forward(sender));
            buffer.then(deliver).boxed()
        }
        Some(Fault::ThrottleAndCutUpload {
            chunk_count,
            bytes_per_second,
        }) => {
            let throttle = Fault::ThrottleUpload {
                buffer_chunk_count: 0,
                bytes_per_second,
            };
            (disturb_upload(body, &Some(throttle)).take(chunk_count)).boxed()
        }
        _ => body,
    }
}

fn reset_stream() -> BodyStream {
    stream::iter([Err(io::ErrorKind::ConnectionReset.into())]).boxed()
}

fn is_match(pattern: &str, line: &str) -> bool {
    pattern.split_whitespace().all(|word| line.contains(word))
}
