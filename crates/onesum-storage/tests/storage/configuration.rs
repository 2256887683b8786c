//! The documented configuration samples, and configurations that must be rejected.

use onesum_storage::{
    BlobError, BucketConfig, LedgerConfig, LedgerError, StoreConfig, VolumeOpener, open_ledger,
};

#[test]
fn documented_samples_parse() {
    let manual = include_str!("../../../../spec/storage.md");
    let samples = manual
        .split("```toml\n")
        .skip(1)
        .map(|text| text.split("```").next().unwrap());
    let is_valid = |sample: &str| {
        toml::from_str::<LedgerConfig>(sample).is_ok()
            || toml::from_str::<BucketConfig>(sample).is_ok()
            || toml::from_str::<StoreConfig>(sample).is_ok()
    };
    assert_eq!(samples.clone().count(), 4);
    for sample in samples {
        assert!(is_valid(sample), "{sample}");
        assert!(!is_valid(&format!("unknown_key = 1\n{sample}")), "{sample}");
    }
}

#[test]
fn an_address_without_its_local_settings_names_them() {
    let opener = VolumeOpener::new(None, &[], None).unwrap();
    for (address, expected) in [
        ("blobs/0", "storage_root"),
        ("https://127.0.0.1:1", "client certificate"),
        ("s3://bucket@http://127.0.0.1:1", "[[buckets]]"),
    ] {
        let error = opener.open(&address.parse().unwrap()).err().unwrap();
        assert!(
            matches!(&error, BlobError::Configuration(message) if message.contains(expected)),
            "{error}"
        );
    }
}

#[test]
fn empty_s3_credentials_are_rejected_by_field() {
    let parse_config = |access_key_id: &str, secret_path: &str| {
        toml::from_str::<BucketConfig>(&format!(
            "endpoint = 'http://127.0.0.1:1'\nregion = 'region'\nbucket = 'bucket'\n\
             access_key_id = '{access_key_id}'\nsecret_access_key_file = '{secret_path}'"
        ))
    };
    for (result, expected) in [
        (parse_config("", "secret"), "access_key_id is empty"),
        (parse_config("id", ""), "secret_access_key_file is empty"),
    ] {
        let error = result.unwrap_err();
        assert!(error.message().starts_with(expected), "{error}");
    }

    let secret_file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&secret_file, "\r\n").unwrap();
    let secret_path = secret_file.path().to_str().unwrap();
    let config = parse_config("id", secret_path).unwrap();
    let message = VolumeOpener::new(None, &[config], None)
        .err()
        .unwrap()
        .to_string();
    let expected = format!("secret_access_key_file {secret_path} is empty");
    assert!(message.contains(&expected), "{message}");
}

#[tokio::test]
async fn unusable_etcd_endpoints_are_rejected() {
    for (urls, expected) in [
        (&[][..], "empty"),
        (&["https://127.0.0.1:1"], "client certificate"),
        (&["localhost:1"], "must begin with"),
    ] {
        let endpoints = urls.iter().map(|url| url.parse().unwrap()).collect();
        let config = LedgerConfig::Etcd {
            endpoints,
            key_prefix: "task".into(),
        };
        let error = open_ledger(&config, None).await.err().unwrap();
        assert!(
            matches!(&error, LedgerError::Configuration(message) if message.contains(expected)),
            "{error}"
        );
    }
}
