//! The documented configuration samples, and configurations that must be rejected.

use onesum_storage::{
    BackendConfig, BlobError, BlobStore, LedgerConfig, LedgerError, StoreConfig, open_ledger,
};

#[test]
fn documented_samples_parse() {
    let manual = include_str!("../../../../docs/storage.md");
    let samples = manual
        .split("```toml\n")
        .skip(1)
        .map(|text| text.split("```").next().unwrap());
    let is_valid = |sample: &str| {
        toml::from_str::<LedgerConfig>(sample).is_ok()
            || toml::from_str::<BackendConfig>(sample).is_ok()
            || toml::from_str::<StoreConfig>(sample).is_ok()
    };
    assert_eq!(samples.clone().count(), 6);
    for sample in samples {
        assert!(is_valid(sample), "{sample}");
        assert!(!is_valid(&format!("unknown_key = 1\n{sample}")), "{sample}");
    }
}

#[test]
fn unusable_backends_are_rejected() {
    let directory = |path: &str| BackendConfig::Directory { path: path.into() };
    let store = |url: &str| BackendConfig::Store {
        url: url.parse().unwrap(),
    };
    for (backends, expected) in [
        (vec![], "at least 3"),
        (vec![directory("a"), directory("b")], "at least 3"),
        (
            vec![directory("a"), directory("b"), directory("./a/")],
            "configured twice",
        ),
        (vec![store("https://127.0.0.1:1")], "client certificate"),
        (vec![store("localhost:1")], "must begin with"),
    ] {
        let error = BlobStore::open(&backends, None).err().unwrap();
        assert!(
            matches!(&error, BlobError::Configuration(message) if message.contains(expected)),
            "{error}"
        );
    }
}

#[test]
fn empty_s3_credentials_are_rejected_by_field() {
    let parse_config = |access_key_id: &str, secret_path: &str| {
        toml::from_str::<BackendConfig>(&format!(
            "type = 's3'\nendpoint = 'http://127.0.0.1:1'\nregion = 'region'\nbucket = 'bucket'\n\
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
    let message = config.open(None).err().unwrap().to_string();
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
