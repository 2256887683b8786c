//! Gets and installs the device's credential.
//!
//! A credential whose issuer the device does not know waits in a file until the device has fetched the
//! chain, since the owners may have added that key.

use onesum_client::{
    ClientError, DeviceError, DeviceFile, DeviceStore, EnrolmentExchange, RequestError, join_url,
    load_latest_trust, read_file,
};
use onesum_protocol::{Credential, Document, ENROLMENTS_PATH};

use crate::cursor::Cursor;
use crate::error::Result;
use crate::http::{Exchange, MAX_SMALL_REPLY_BYTES};
use crate::operation::Operation;
use crate::{HttpReply, HttpRequest, OnesumError, Participant, Step};

/// The body of the latest request to an enrolment server. Background HTTP stacks upload only files.
const REQUEST_FILE: &str = "enrolment";
const CREDENTIAL_FILE: &str = "credential";

#[uniffi::export]
impl Participant {
    /// Returns the device's id in hexadecimal, or nothing before it has a credential.
    pub fn get_device_id(&self) -> Result<Option<String>, OnesumError> {
        Ok(self
            .find_device()?
            .map(|file| file.device().id().to_string()))
    }

    /// Whether the device has no credential, or one whose issuer is being retired.
    pub fn needs_enrolment(&self) -> Result<bool, OnesumError> {
        let task = load_latest_trust(&self.witnesses, &self.file_trust)?.task;
        Ok(
            (self.find_device()?)
                .is_none_or(|file| task.is_renewal_due(file.device().credential())),
        )
    }

    /// Starts a transfer with the `enrolmentUrls` that ends with `Enrolled`. For an enrolled device, it renews
    /// the credential. `token` is the app's attestation.
    #[uniffi::method(default(token = None))]
    pub fn enroll(&self, token: Option<String>) -> Result<Step, OnesumError> {
        let exchange = EnrolmentExchange::prepare(&self.witnesses.0, &self.file_trust, token)?;
        self.store.write_task_file(REQUEST_FILE, exchange.body())?;
        self.request_credential(&self.create_cursor(Operation::Enroll))
    }

    /// Returns the key to send to the enrolment authority, in hexadecimal.
    pub fn get_public_key(&self) -> Result<String, OnesumError> {
        Ok(DeviceFile::read_public_key(&self.witnesses.0)?.to_string())
    }

    /// Checks and stores the enrolment authority's reply, and returns `Enrolled`. If the device does not know the
    /// issuer, it starts a transfer that ends so. An invalid credential changes nothing.
    pub fn install_credential(&self, credential: Vec<u8>) -> Result<Step, OnesumError> {
        let credential = decode_credential(&credential)?;
        self.offer_credential(self.create_cursor(Operation::InstallCredential), credential)
    }
}

impl Participant {
    pub(crate) fn request_credential(&self, cursor: &Cursor) -> Result<Step> {
        let url_index = cursor
            .select_enrolment_index(self.enrolment_urls.len())
            .ok_or_else(|| {
                OnesumError::InvalidConfig(
                    "enrolmentUrls is empty; expected the URL of an enrolment server".into(),
                )
            })?;
        let body_path = self.store.get_directory().join(REQUEST_FILE);
        let request = HttpRequest {
            method: "PUT".into(),
            url: join_url(&self.enrolment_urls[url_index], ENROLMENTS_PATH),
            body_path: Some(body_path.to_string_lossy().into_owned()),
            ..self.build_request(cursor, "")
        };
        Ok(Step::Send { request })
    }

    pub(crate) fn advance_enrolment(
        &self,
        mut cursor: Cursor,
        reply: Result<HttpReply, RequestError>,
    ) -> Result<Step> {
        let Exchange { retry_after, reply } = Exchange::read(reply, MAX_SMALL_REPLY_BYTES)?;
        let exchange = EnrolmentExchange::prepare(&self.witnesses.0, &self.load_trust()?, None)?;
        match reply.and_then(|(status, body)| exchange.parse_reply(status, &body)) {
            Ok(credential) => {
                cursor.exclude_enrolment_url(self.enrolment_urls.len());
                self.offer_credential(
                    cursor.switch_operation(Operation::InstallCredential),
                    credential,
                )
            }
            Err(error) => {
                cursor.record_enrolment_error(error, retry_after, self.enrolment_urls.len())?;
                self.request_credential(&cursor)
            }
        }
    }

    /// Continues with the waiting credential.
    pub(crate) fn resume_installation(&self, cursor: Cursor) -> Result<Step> {
        let bytes = read_file(
            &self.store.get_directory().join(CREDENTIAL_FILE),
            MAX_SMALL_REPLY_BYTES,
        )?;
        self.offer_credential(cursor, decode_credential(&bytes)?)
    }

    fn offer_credential(&self, mut cursor: Cursor, credential: Credential) -> Result<Step> {
        let path = &self.witnesses.0;
        if credential.enrolment.device_key != DeviceFile::read_public_key(path)? {
            return Err(DeviceError::KeyMismatch(path.clone()).into());
        }
        if self.load_trust()?.task.accepts_credential(&credential) {
            let mut device = self.device.lock();
            *device = Some(DeviceFile::install_credential(path, credential)?.into());
            return Ok(Step::Enrolled);
        }
        if cursor.has_fetched_epochs {
            // The server may have missed the retirement of its key.
            if cursor.can_continue_enrolment(self.enrolment_urls.len()) {
                return self.request_credential(&cursor.switch_operation(Operation::Enroll));
            }
            return Err(ClientError::ForeignCredential.into());
        }
        (self.store).write_task_file(CREDENTIAL_FILE, &credential.to_bytes())?;
        Ok(self.request_epochs(&mut cursor))
    }

    fn find_device(&self) -> Result<Option<std::sync::Arc<DeviceFile>>> {
        match self.open_device() {
            Err(OnesumError::NotEnrolled(_)) => Ok(None),
            file => file.map(Some),
        }
    }
}

fn decode_credential(bytes: &[u8]) -> Result<Credential> {
    Credential::from_bytes(bytes).map_err(|error| OnesumError::InvalidCredential(error.to_string()))
}
