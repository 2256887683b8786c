//! Aggregators' base URLs.

use url::Url;

use crate::ClientError;

/// Checks that there is at least one URL, and that an API path can be appended to each.
pub fn check_urls(urls: &[Url]) -> Result<(), ClientError> {
    let is_invalid = |url: &&Url| {
        !matches!(url.scheme(), "http" | "https")
            || url.query().or(url.fragment()).is_some()
            || url.authority().contains('@')
            || url.as_str().parse::<http::Uri>().is_err()
    };
    match urls.iter().find(is_invalid) {
        Some(url) => Err(ClientError::InvalidUrl(redact_password(url))),
        None if urls.is_empty() => Err(ClientError::NoUrls),
        None => Ok(()),
    }
}

/// Appends an API path to a base URL, which may have a path prefix and a trailing slash.
pub fn join_url(base: &Url, path: &str) -> String {
    format!("{}{path}", base.as_str().trim_end_matches('/'))
}

fn redact_password(url: &Url) -> String {
    match url.password() {
        Some(password) => url.as_str().replacen(&format!(":{password}@"), ":***@", 1),
        None => url.to_string(),
    }
}
