//! The clients of S3, Google Cloud Storage and Azure. Their credentials come from the environment.

use std::sync::Arc;

use object_store::ObjectStore;
use url::Url;

/// Creates the client of the bucket in `url`. It sends no request.
#[cfg(feature = "cloud")]
pub(super) fn create_client(url: &Url) -> Result<Arc<dyn ObjectStore>, String> {
    use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
    use object_store::azure::{AzureConfigKey, MicrosoftAzureBuilder};
    use object_store::gcp::{GoogleCloudStorageBuilder, GoogleConfigKey};
    use object_store::{ClientConfigKey, RetryConfig};

    // The default of 10 retries in 3 minutes would hide an outage from callers that have other sources.
    let retry = RetryConfig { max_retries: 3, ..RetryConfig::default() };
    // The default of 30 s includes the body, which a slow link cannot send in that time.
    let (key, timeout) = (ClientConfigKey::Timeout, format!("{}s", super::TIMEOUT.as_secs()));
    let client: object_store::Result<Arc<dyn ObjectStore>> = match url.scheme() {
        "s3" => {
            let mut builder = AmazonS3Builder::from_env().with_url(url.as_str()).with_retry(retry);
            for (name, value) in url.query_pairs() {
                builder = match &*name {
                    "region" => builder.with_region(value),
                    // `with_endpoint` would lose against `AWS_ENDPOINT_URL_S3`.
                    _ => (builder.with_allow_http(value.starts_with("http://")))
                        .with_config(AmazonS3ConfigKey::S3Endpoint, value),
                };
            }
            let builder = builder.with_config(AmazonS3ConfigKey::Client(key), timeout);
            let mut result = builder.clone().build();
            // The client loads the root certificates even for HTTP, where only a provider of credentials may need them.
            if result.is_err() && url.query_pairs().any(|(_, value)| value.starts_with("http://")) {
                let key = AmazonS3ConfigKey::Client(ClientConfigKey::NoSystemCertificates);
                result = builder.with_config(key, "true").build();
            }
            result.map(|client| Arc::new(client) as _)
        }
        "gs" => (GoogleCloudStorageBuilder::from_env().with_url(url.as_str()).with_retry(retry))
            .with_config(GoogleConfigKey::Client(key), timeout)
            .build()
            .map(|client| Arc::new(client) as _),
        _ => (MicrosoftAzureBuilder::from_env().with_url(url.as_str()).with_retry(retry))
            .with_config(AzureConfigKey::Client(key), timeout)
            .build()
            .map(|client| Arc::new(client) as _),
    };
    client.map_err(|error| super::describe_error(&error))
}

#[cfg(feature = "cloud")]
fn find_source<E: std::error::Error + 'static>(error: &object_store::Error) -> Option<&E> {
    let error: &dyn std::error::Error = error;
    std::iter::successors(Some(error), |error| error.source())
        .find_map(|error| error.downcast_ref())
}

/// Returns whether the store has reported a temporary fault of its own, or has asked for a lower request rate.
#[cfg(feature = "cloud")]
pub(super) fn is_server_error(error: &object_store::Error) -> bool {
    let status = find_source(error).and_then(object_store::RetryError::status);
    let message = error.to_string();
    status.is_some_and(|status| matches!(status.as_u16(), 408 | 429 | 500 | 502..=504))
        // S3 answers a batch of deletions with 200 and a code for each object. The type of that error is private.
        || ["SlowDown", "InternalError", "ServiceUnavailable"]
            .iter()
            .any(|code| message.contains(&format!("(code: {code})")))
}

/// Returns whether a name lookup or a connection has failed, or a response is incomplete.
#[cfg(feature = "cloud")]
pub(super) fn is_network_error(error: &object_store::Error) -> bool {
    use object_store::client::{HttpError, HttpErrorKind};

    find_source::<HttpError>(error)
        .is_some_and(|error| error.kind() != HttpErrorKind::InvalidRequest)
}

#[cfg(not(feature = "cloud"))]
pub(super) fn is_server_error(_error: &object_store::Error) -> bool {
    false
}

#[cfg(not(feature = "cloud"))]
pub(super) fn is_network_error(_error: &object_store::Error) -> bool {
    false
}

#[cfg(not(feature = "cloud"))]
pub(super) fn create_client(url: &Url) -> Result<Arc<dyn ObjectStore>, String> {
    Err(format!("{}:// needs a build with the feature `cloud` of vsrlog", url.scheme()))
}
