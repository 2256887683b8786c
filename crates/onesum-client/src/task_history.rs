//! Fetches the copy of the tasks that the owners keep. Only the deployment's own programs decode it.

use onesum_protocol::catalogue::TASK_HISTORY_PATH;

use crate::{Client, ClientError, MAX_CATALOGUE_BYTES, RequestError, check_status};

impl Client {
    /// Returns the first result of `parse` for the body of a reply to `GET BASE/task-history`. This must be a
    /// client of the first task.
    pub async fn fetch_task_history<T>(
        &self,
        parse: impl Fn(&[u8]) -> Result<T, RequestError>,
    ) -> Result<T, ClientError> {
        let aggregators = self
            .aggregators
            .with_max_reply_bytes(2 * MAX_CATALOGUE_BYTES);
        let parse = |status, body: &[u8]| parse(check_status(status, body)?);
        aggregators.fetch(TASK_HISTORY_PATH, parse).await
    }
}
