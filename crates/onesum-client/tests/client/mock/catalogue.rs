//! Several mock tasks behind one URL, with their catalogue and their schemas.

use std::sync::Arc;

use async_trait::async_trait;
use http::{Request, Response};
use onesum_client::{BodyStream, Client, ClientOptions, RequestError, Transport, get_task_name};
use onesum_protocol::Task;
use onesum_protocol::api::ErrorCode;
use onesum_protocol::catalogue::{TaskEntry, TaskPhase};
use onesum_protocol::testing::Fixture;
use onesum_tensors::Schema;
use parking_lot::Mutex;

use super::service::{encode_problem, reject};
use super::{Fault, Mock};

/// The first task, and then the others in the order of their creation. A test can replace any.
pub struct Deployment {
    pub tasks: Mutex<Vec<Arc<Mock>>>,
    pub schemas: Mutex<Vec<Schema>>,
}

impl Deployment {
    pub fn new<const N: usize>(tasks: [&Arc<Mock>; N]) -> Arc<Self> {
        Arc::new(Self {
            tasks: Mutex::new(tasks.map(Arc::clone).into()),
            schemas: Mutex::default(),
        })
    }

    /// Creates a client that has only the trust file.
    pub fn build_client(self: &Arc<Self>) -> Client {
        let trust = self.tasks.lock()[0]
            .get_trust_file()
            .for_versions(&[])
            .unwrap();
        let urls = vec!["http://node0.invalid".parse().unwrap()];
        Client::with_transport(trust, urls, self.clone(), ClientOptions::default()).unwrap()
    }

    pub fn encode_entry(task: &Task) -> Vec<u8> {
        let entry = TaskEntry {
            name: get_task_name(task).into(),
            task_id: task.id(),
            state: TaskPhase::Active,
            last_round: None,
            round_settings: Fixture::ROUND_SETTINGS,
            versions: task.versions().into(),
        };
        serde_json::to_vec(&entry).unwrap()
    }
}

#[async_trait]
impl Transport for Deployment {
    async fn send(
        &self,
        request: Request<Option<BodyStream>>,
    ) -> Result<Response<BodyStream>, RequestError> {
        let (tasks, path) = (self.tasks.lock().clone(), request.uri().path().to_owned());
        let has_path =
            |mock: &&Arc<Mock>| path.starts_with(&mock.fixture.trust.build_base_path().unwrap());
        let mock = tasks.iter().find(has_path).unwrap_or(&tasks[0]);
        let answer = |pattern, body: Option<Vec<u8>>, code| {
            let (status, body) =
                body.map_or_else(|| encode_problem(&reject(code)), |body| (200, body));
            if !mock.has_fault(pattern) {
                mock.inject_once(pattern, Fault::Answer(status, body));
            }
        };
        if let Some((_, name)) = path.split_once("/catalogue/")
            && !name.contains('/')
        {
            let mut tasks = tasks.iter().map(|mock| &mock.fixture.trust.task);
            let task =
                tasks.rfind(|task| get_task_name(task) == name || task.id().to_string() == name);
            answer(
                "/catalogue/",
                task.map(Self::encode_entry),
                ErrorCode::UnknownTask,
            );
        } else if let Some((_, digest)) = path.split_once("/schemas/") {
            let schema = (self.schemas.lock().iter())
                .find(|one| one.digest().to_string() == digest)
                .map(Schema::to_json);
            answer(
                "/schemas/",
                schema.map(String::into_bytes),
                ErrorCode::NotFound,
            );
        }
        mock.send(request).await
    }
}
