//! Where objects are stored: a directory, or a prefix in a bucket.

use std::fmt;
use std::path::{Path, PathBuf};

use url::Url;

/// The query key with the path of the keys that encrypt the objects.
const KEY_FILE: &str = "key_file";
/// The keys that the query of an `s3://` URL may have. Credentials are not among them, because URLs are
/// logged, and are part of the configuration that clients and backups hold.
const S3_QUERY_KEYS: [&str; 3] = ["endpoint", "region", KEY_FILE];
/// The variables by which `object_store` selects the server of a bucket.
const ENDPOINT_VARIABLES: [&str; 7] = [
    "AWS_ENDPOINT",
    "AWS_ENDPOINT_URL",
    "AWS_ENDPOINT_URL_S3",
    "AZURE_ENDPOINT",
    "AZURE_STORAGE_ACCOUNT_NAME",
    "AZURE_STORAGE_ENDPOINT",
    "GOOGLE_BASE_URL",
];

#[derive(Clone, PartialEq, Eq)]
pub enum Location {
    Directory(PathBuf),
    /// An `s3://`, `gs://` or `az://` URL.
    Bucket(Url),
}

impl Location {
    /// Parses a URL, or else the path of a directory. An error does not repeat `text`, which may hold a
    /// secret.
    pub fn parse(text: &Path) -> Result<Self, String> {
        Self::parse_with_key_file(text).map(|(location, _)| location)
    }

    /// Also returns the URL's `key_file`, which is no part of the location's identity.
    pub fn parse_with_key_file(text: &Path) -> Result<(Self, Option<PathBuf>), String> {
        let is_url =
            |text: &&str| text.split_once("://").is_some_and(|(scheme, _)| !scheme.contains('/'));
        let Some(text) = text.to_str().filter(is_url) else {
            if text.to_string_lossy().contains("?key") {
                return Err(format!(
                    "{KEY_FILE} needs a URL, such as file:///PATH?{KEY_FILE}=PATH"
                ));
            }
            return Ok((Self::Directory(text.to_owned()), None));
        };
        let mut url = Url::parse(text).map_err(|error| format!("the URL is invalid: {error}"))?;
        let scheme = &*url.scheme().to_owned();
        if !["file", "s3", "gs", "az"].contains(&scheme) {
            return Err(format!("the URL has the scheme {scheme}, expected file, s3, gs or az"));
        }
        let query_keys = if scheme == "s3" { &S3_QUERY_KEYS[..] } else { &[KEY_FILE] };
        if let Some((key, _)) = url.query_pairs().find(|(key, _)| !query_keys.contains(&&**key)) {
            // After an `&` in the password of an endpoint, the key is a part of that password.
            let key = if text.contains('@') { "REDACTED" } else { &key };
            return Err(format!(
                "the URL has the query key {key:?}; it may have {KEY_FILE}, only s3:// takes endpoint and \
                 region, and credentials and other settings come from the environment"
            ));
        }
        // A password that starts with a slash is parsed as an empty port and a path.
        let has_password = url.password().is_some()
            || text.contains(&format!("//{}:/", url.authority())) && url.path().contains('@');
        if !url.username().is_empty() || has_password || url.fragment().is_some() {
            return Err("the URL has a user, a password or a fragment, expected none".to_owned());
        }
        let (mut key_files, other_pairs): (Vec<_>, Vec<_>) =
            url.query_pairs().into_owned().partition(|(key, _)| key == KEY_FILE);
        let key_file = key_files.pop().map(|(_, path)| PathBuf::from(path));
        if let Some(path) = &key_file {
            if path.is_relative() || !key_files.is_empty() {
                return Err(format!("the URL's {KEY_FILE} is invalid, expected one absolute path"));
            }
            url.query_pairs_mut().clear().extend_pairs(other_pairs);
        }
        if scheme == "file" {
            let message = |()| "the URL has a host, expected file:///ABSOLUTE/PATH".to_owned();
            return Ok((Self::Directory(url.to_file_path().map_err(message)?), key_file));
        }
        if url.host_str().is_none_or(str::is_empty) || url.port().is_some() {
            return Err(format!("the URL has no bucket name, expected {scheme}://BUCKET/PREFIX"));
        }
        if let Some((_, endpoint)) = url.query_pairs().find(|(key, _)| key == "endpoint")
            && !Url::parse(&endpoint).is_ok_and(|url| ["http", "https"].contains(&url.scheme()))
        {
            return Err("the URL's endpoint is invalid, expected http[s]://HOST[:PORT]".to_owned());
        }
        object_store::path::Path::from_url_path(url.path()).map_err(|error| error.to_string())?;
        Ok((Self::Bucket(url), key_file))
    }

    /// Returns the URL's `endpoint`, without a user or a password.
    pub fn find_endpoint(&self) -> Option<String> {
        let Self::Bucket(url) = self else { return None };
        let endpoint = Url::parse(&url.query_pairs().find(|(key, _)| key == "endpoint")?.1).ok()?;
        Some(endpoint[url::Position::BeforeHost..url::Position::AfterPath].to_owned())
    }

    /// Returns the values of the environment variables that select this location's server.
    pub fn read_endpoint_variables(&self) -> String {
        if matches!(self, Self::Directory(_)) || self.find_endpoint().is_some() {
            return String::new();
        }
        ENDPOINT_VARIABLES.map(|name| std::env::var(name).unwrap_or_default()).join("\n")
    }

    /// Returns the path, or the URL without its query, for messages.
    pub fn to_path(&self) -> PathBuf {
        match self {
            Self::Directory(path) => path.clone(),
            Self::Bucket(url) => url[..url::Position::AfterPath].into(),
        }
    }

    /// Returns the same for the object or prefix `name`.
    pub fn join_name(&self, name: &str) -> PathBuf {
        self.to_path().join(name)
    }
}

/// Omits the user and the password of the endpoint.
impl fmt::Display for Location {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.to_path().display())?;
        self.find_endpoint().map_or(Ok(()), |endpoint| write!(formatter, " at {endpoint}"))
    }
}

impl fmt::Debug for Location {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn paths_and_urls_are_distinguished() {
        for (text, path) in [
            ("backups", "backups"),
            ("../a b#1?", "../a b#1?"),
            ("./s3://bucket", "./s3://bucket"),
            ("file:///var/a%20b", "/var/a b"),
        ] {
            assert_eq!(Location::parse(text.as_ref()), Ok(Location::Directory(path.into())));
        }
        let text = "s3://bucket/a/b?endpoint=http://127.0.0.1:1&region=local";
        let location = Location::parse(text.as_ref()).unwrap();
        assert_eq!(location.join_name("c/d").to_str(), Some("s3://bucket/a/b/c/d"));
    }

    #[test]
    fn invalid_urls_are_refused_without_repeating_secrets() {
        for (text, expected) in [
            ("ftp://host/a", "scheme ftp"),
            ("memory:///", "scheme memory"),
            ("s3:///a", "no bucket name"),
            ("s3://127.0.0.1:9000/a", "no bucket name"),
            ("s3://bucket/a//b", "empty path segment"),
            ("s3://user:hidden@bucket", "a password"),
            ("s3://user:/hidden@bucket", "a password"),
            ("s3://bucket?secret_access_key=hidden", "\"secret_access_key\""),
            ("s3://bucket?endpoint=127.0.0.1:9000", "expected http"),
            ("gs://bucket?region=a", "\"region\""),
            ("file://relative/path", "has a host"),
            ("file:///a?key_file=hidden", "one absolute path"),
            ("gs://bucket?key_file=/a&key_file=/b", "one absolute path"),
            ("/backups?key_file=/hidden", "needs a URL"),
        ] {
            let error = Location::parse(text.as_ref()).unwrap_err();
            assert!(error.contains(expected) && !error.contains("hidden"), "{text}: {error}");
        }
    }
}
