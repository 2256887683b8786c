//! Devices enrol through the enrolment server, and keep their ids while its key changes and expires.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use onesum_client::{
    ClientError, ClientOptions, DeviceFile, DeviceStore, SubmitOptions, enroll_device,
};
use onesum_cluster::{Backend, Deployment, Enroller, InitOptions, LinkOptions};
use onesum_enrolment::IssuerKeys;
use onesum_protocol::api::{ErrorCode, build_reservation_path};
use onesum_protocol::{Credential, Device, Document, Receipt, Reservation, UploadWindow};
use onesum_testing::{wait_for_value, wait_until_async};

use crate::harness::{FLOOR, Service, build_options};
use crate::support::{build_http_client, get_program};

const SERVER: &str = "enrolment-0";
const KEYS_PATH: &str = "task/enrolment-0/secrets/issuer.key";
const TOKEN_PATH: &str = "task/authority/enrolment.token";

impl Service {
    pub fn get_enrolment_url(&self) -> url::Url {
        let mut nodes = self.cluster.get_nodes().iter();
        nodes.find(|node| node.name == SERVER).unwrap().url.clone()
    }

    fn read_issuer_keys(&self) -> IssuerKeys {
        IssuerKeys::read(&self.workspace.resolve(KEYS_PATH)).unwrap()
    }

    /// Renews the credential in `path` until the server has loaded its latest key.
    async fn renew_credential(&self, path: &Path) -> DeviceFile {
        let (trust, issuer) = (self.workspace.read_trust(), self.read_issuer_keys());
        wait_for_value(async || {
            let urls = vec![self.get_enrolment_url()];
            let file = enroll_device(path, &trust, urls, None, ClientOptions::default()).await;
            let is_current = |file: &DeviceFile| {
                (file.device().credential()).is_issued_by(issuer.to_delegated_key().key)
            };
            Some(file.unwrap()).filter(is_current)
        })
        .await
    }

    async fn submit_zeros(&self, file: &DeviceFile) -> Result<Receipt, ClientError> {
        let update = vec![0; build_options(Backend::Local).dimension as usize];
        let (client, options) = (self.build_client(), SubmitOptions::default());
        (client.submit(Arc::new(file.clone()), update, &options)).await
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn devices_enrol_through_a_kill_and_keep_their_ids_through_every_change_of_keys() {
    let mut service = Service::start(InitOptions {
        has_enrolment_server: true,
        tls: true,
        ..build_options(Backend::Local)
    })
    .await;
    let mut cohort = service.wait_for_round(1).await;
    let (trust, url) = (service.workspace.read_trust(), service.get_enrolment_url());
    let command = format!("enroll-device --device 0.json --trust task/trust.toml --url {url}");
    (service.workspace).expect_failure(&command, 1, "the key is not registered");
    let output =
        (service.workspace).expect_success(&format!("{command} --token-file {TOKEN_PATH}"));

    let token = service.workspace.read_text(TOKEN_PATH);
    let paths = (0..40).map(|index| service.workspace.resolve(format!("{index}.json")));
    let paths = Vec::from_iter(paths);
    let enrolments = stream::iter(&paths).map(|path| {
        let (urls, token) = (vec![url.clone()], Some(token.clone()));
        enroll_device(path, &trust, urls, token, ClientOptions::default())
    });
    let (mut enrolments, mut files) = (enrolments.buffered(8), Vec::new());
    while let Some(file) = enrolments.next().await {
        files.push(file.unwrap());
        if files.len() == 20 {
            service.kill_nodes(&[SERVER]);
            service.start_node(SERVER).await;
        }
    }
    assert_eq!(
        output,
        format!("enrolled device {}\n", files[0].device().id())
    );
    cohort
        .receipts
        .push(service.submit_zeros(&files[0]).await.unwrap());

    // Earlier credentials count until they are retired. A renewal needs no token, so the register has each key.
    service
        .workspace
        .expect_success("rotate-enrolment-key task");
    service
        .workspace
        .expect_success("delegate-enrolment task --days 30");
    let task = service.fetch_trust().await.task;
    assert!(task.is_renewal_due(files[1].device().credential()));
    cohort
        .receipts
        .push(service.submit_zeros(&files[1]).await.unwrap());
    service
        .workspace
        .expect_success("delegate-enrolment task --retire");
    wait_until_async("every aggregator has the last link", async || {
        let mut link_counts = Vec::new();
        for url in service.cluster.get_aggregator_urls() {
            let trust = service.build_client_of(vec![url]).fetch_epochs().await;
            link_counts.push(trust.unwrap().task.links().len());
        }
        link_counts == [4; 3]
    })
    .await;
    let error = service.submit_zeros(&files[2]).await.unwrap_err();
    assert!(matches!(error, ClientError::ForeignCredential), "{error}");
    let enroller = Enroller::open(service.cluster.get_directory()).unwrap();
    let task = service.fetch_trust().await.task;
    for (path, file) in paths.iter().zip(&mut files) {
        let enrolment = file.device().credential().enrolment;
        *file = service.renew_credential(path).await;
        assert_eq!(file.device().credential().enrolment, enrolment);
        assert!(!task.is_renewal_due(file.device().credential()));
        let offline = enroller.issue_credential(enrolment.device_key).unwrap();
        assert_eq!(offline.enrolment, enrolment);
    }
    cohort
        .receipts
        .push(service.submit_zeros(&files[2]).await.unwrap());

    // Whoever holds a key that has expired can still sign, but its credentials get no receipt.
    let options = LinkOptions {
        program: Path::new(get_program()),
        owner_key_files: &[],
        request_step: &|_| {},
    };
    let mut deployment = Deployment::open(service.cluster.get_directory()).unwrap();
    (deployment
        .delegate_enrolment(Duration::ZERO, None, &options)
        .await)
        .unwrap();
    let (expired_key, device) = (
        service.read_issuer_keys().to_signing_key(),
        files[3].device(),
    );
    let credential = Credential::sign(&expired_key, device.credential().enrolment);
    let device = Device::new(credential, device.signing_key().clone()).unwrap();
    let stolen = DeviceFile::create(service.workspace.resolve("stolen.json"), &device).unwrap();
    wait_until_async("the aggregators know the key", async || {
        let error = service.submit_zeros(&stolen).await.unwrap_err();
        error.code() == Some(ErrorCode::CredentialExpired)
    })
    .await;

    let window = UploadWindow {
        start_in_ms: 0,
        start_offset_ms: 0,
        length_ms: 1_000,
    };
    let number = cohort.round.number();
    let reservation = Reservation::sign(cohort.round.task(), number, window, &device);
    let url = service
        .get_url()
        .join(
            &(service.cluster.get_trust().build_base_path().unwrap()
                + &build_reservation_path(number)),
        )
        .unwrap();
    // Each aggregator learns of the key by itself.
    wait_until_async("the reservation is refused", async || {
        let request = build_http_client(service.cluster.get_trust())
            .put(url.clone())
            .body(reservation.to_bytes());
        request
            .send()
            .await
            .unwrap()
            .text()
            .await
            .unwrap()
            .contains("credential_expired")
    })
    .await;

    // Members of three issuers share the round, and an audit accepts their credentials.
    let phones = service.prepare_phones(&cohort.round, FLOOR);
    (cohort.upload_during(&service.build_client(), &phones, async || ())).await;
    service.publish_round(&cohort).await;
    service.run_client_command("audit");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deployment_without_a_server_gets_one_from_its_first_delegation() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    let output = service.workspace.expect_success("delegate-enrolment task");
    assert!(output.contains("Added enrolment-0"), "{output}");
    service.cluster.load_added_nodes().unwrap();
    service.start_node(SERVER).await;
    let url = service.get_enrolment_url();
    service.workspace.expect_success(&format!(
        "enroll-device --device 0.json --trust task/trust.toml --url {url} --token-file {TOKEN_PATH}"
    ));
    let file = DeviceFile::open(service.workspace.resolve("0.json")).unwrap();
    wait_for_value(async || service.submit_zeros(&file).await.ok()).await;
}
