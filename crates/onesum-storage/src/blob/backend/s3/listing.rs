//! Rejects a response that would pass for an empty or complete listing although it is neither.
//!
//! S3 may send status 200 with a body that is not a listing. `object_store` reads any XML document
//! without objects as an empty page, and any page without a continuation token as the last. A
//! listing that omits the watermarks would hide a restored ledger.

use async_trait::async_trait;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use serde::Deserialize;

/// Creates `object_store`'s usual HTTP client, with a check of each page of a listing.
#[derive(Debug)]
pub struct ListingValidator;

#[derive(Debug)]
struct ValidatingClient(HttpClient);

/// The fields of a `ListObjectsV2` response that say whether it is the last.
#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Page {
    is_truncated: bool,
    #[serde(default)]
    next_continuation_token: String,
}

impl HttpConnector for ListingValidator {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = ReqwestConnector::default().connect(options)?;
        Ok(HttpClient::new(ValidatingClient(client)))
    }
}

#[async_trait]
impl HttpService for ValidatingClient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let mut parameters = request.uri().query().unwrap_or_default().split('&');
        let is_listing = parameters.any(|parameter| parameter == "list-type=2");
        let response = self.0.execute(request).await?;
        if !is_listing || !response.status().is_success() {
            return Ok(response);
        }
        let (head, body) = response.into_parts();
        let body = body.bytes().await?;
        // `object_store` retries a read that fails with this kind.
        validate_page(&body)
            .map_err(|reason| HttpError::new_boxed(HttpErrorKind::Interrupted, reason.into()))?;
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}

fn validate_page(body: &[u8]) -> Result<(), String> {
    let page: Page = quick_xml::de::from_reader(body)
        .map_err(|error| format!("the response is not a listing: {error}"))?;
    if page.is_truncated && page.next_continuation_token.is_empty() {
        return Err("a truncated listing has no continuation token; \
                    the service must support ListObjectsV2"
            .into());
    }
    Ok(())
}
