//! The cluster's configuration file, which replicas and clients share.
//!
//! In the file, paths are relative to the file and may be omitted. In a loaded [`Config`] they are
//! all present and absolute.

mod address;
mod archive;
mod catalog;
mod group;
mod listen_address;
mod new_replica;
mod removed_keys;
mod syntax;
#[cfg(test)]
mod tests;
mod tuning;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use serde::{Deserialize, Serialize};
use vsrlog_core::ProtocolConfig;
use vsrlog_core::config::MAX_ROLLBACK_TOLERANCE;
use vsrlog_format::quorum::{MAX_REPLICA_COUNT, MAX_VOTER_COUNT, Member, MemberRole, Membership};
use vsrlog_format::route::split_member_address;
use vsrlog_format::types::{ClusterId, Epoch, ReplicaId};
use vsrlog_transport::{CertificateError, redact_missing_path};

use self::address::Address;
pub(crate) use self::address::{check_address, resolve_addresses};
pub use self::archive::ArchiveConfig;
pub use self::catalog::CatalogConfig;
pub use self::group::GROUP_DIRECTORY;
pub(crate) use self::group::check_member_nodes;
pub use self::new_replica::ReplicaLocation;
use self::removed_keys::delete_removed_keys;
pub use self::syntax::parse_toml;
pub use self::tuning::{NetworkConfig, StorageConfig};
use crate::files::replace_file;

/// The name of the configuration file that `create_cluster` writes.
pub const CONFIG_FILE_NAME: &str = "cluster.toml";

/// The directory of the default certificate paths.
pub const CERTIFICATE_DIRECTORY: &str = "certificates";

/// The configuration of a cluster. `docs/configuration.md` describes the file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[non_exhaustive]
pub struct Config {
    /// The id that `create_cluster` or a formation drew. It is [`ClusterId::UNASSIGNED`] if the file has none.
    #[serde(default, skip_serializing_if = "is_default", with = "syntax::hexadecimal")]
    pub cluster_id: ClusterId,
    /// The certificate of the authority that signs all other certificates.
    #[serde(default, deserialize_with = "syntax::deserialize_path")]
    pub authority_certificate: PathBuf,
    /// The private key of that authority. Only the commands that issue certificates read it.
    #[serde(default, deserialize_with = "syntax::deserialize_path")]
    pub authority_key: PathBuf,
    /// The certificate that clients present.
    #[serde(default, deserialize_with = "syntax::deserialize_path")]
    pub client_certificate: PathBuf,
    /// The private key of `client_certificate`.
    #[serde(default, deserialize_with = "syntax::deserialize_path")]
    pub client_key: PathBuf,
    /// The certificate for the calls that only an operator may make.
    #[serde(default, deserialize_with = "syntax::deserialize_path")]
    pub operator_certificate: PathBuf,
    /// The private key of `operator_certificate`.
    #[serde(default, deserialize_with = "syntax::deserialize_path")]
    pub operator_key: PathBuf,
    /// The replicas that the cluster has or has had. The id of a replica is its index.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub replicas: Vec<ReplicaConfig>,
    /// The nodes of a deployment, which has them instead of `replicas`. The id of a node is its index.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub nodes: Vec<ReplicaConfig>,
    /// The name of a group of a deployment, which decides whether a limited certificate is valid for it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub group_name: Option<String>,
    /// The protocol's limits and timers.
    #[serde(
        default,
        skip_serializing_if = "is_default",
        serialize_with = "tuning::serialize_overrides"
    )]
    pub protocol: ProtocolConfig,
    /// The log's sizes and the rates of checkpoints.
    #[serde(
        default,
        skip_serializing_if = "is_default",
        serialize_with = "tuning::serialize_overrides"
    )]
    pub storage: StorageConfig,
    /// Packet sizes, buffers and network threads.
    #[serde(
        default,
        skip_serializing_if = "is_default",
        serialize_with = "tuning::serialize_overrides"
    )]
    pub network: NetworkConfig,
    /// How the catalog of a deployment places replicas.
    #[serde(
        default,
        skip_serializing_if = "is_default",
        serialize_with = "tuning::serialize_overrides"
    )]
    pub catalog: CatalogConfig,
    /// Where old history moves. Without an archive, every replica keeps all of it.
    pub archive: Option<ArchiveConfig>,
}

/// The configuration of one replica.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[non_exhaustive]
pub struct ReplicaConfig {
    /// Where others reach the replica: `host:port`, `10.0.0.1:port` or `[::1]:port`, over UDP.
    pub address: String,
    /// The failure domain. With several zones, a reply means that two of them have the request.
    #[serde(default)]
    pub zone: u8,
    /// The address to bind, if it is not `address`.
    pub listen_address: Option<String>,
    /// The directory of the replica's log.
    #[serde(default, deserialize_with = "syntax::deserialize_path")]
    pub data_directory: PathBuf,
    /// The certificate that the replica presents.
    #[serde(default, deserialize_with = "syntax::deserialize_path")]
    pub certificate: PathBuf,
    /// The private key of `certificate`.
    #[serde(default, deserialize_with = "syntax::deserialize_path")]
    pub key: PathBuf,
    /// Whether the replica has left the cluster. Its entry stays, so that later ones keep their ids.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_removed: bool,
}

/// A configuration cannot be read, written or used.
#[derive(Clone, Debug, thiserror::Error)]
#[non_exhaustive]
#[expect(missing_docs, reason = "the error messages describe the variants")]
pub enum ConfigError {
    #[error("cannot {operation} configuration file {}: {cause}", path.display())]
    Io { operation: &'static str, path: PathBuf, cause: Arc<io::Error> },
    #[error("invalid configuration file {}: {message}", path.display())]
    InvalidFile { path: PathBuf, message: String },
    #[error("invalid configuration: {0}")]
    InvalidValue(String),
    #[error("cannot resolve {key} = {address:?}: {cause}")]
    UnresolvedAddress { key: String, address: String, cause: Arc<io::Error> },
    #[error(transparent)]
    Certificate(Arc<CertificateError>),
}

impl From<CertificateError> for ConfigError {
    fn from(error: CertificateError) -> Self {
        Self::Certificate(Arc::new(error))
    }
}

impl Config {
    /// Returns the configuration with which a new cluster gets the settings that `membership` stores.
    #[doc(hidden)]
    pub fn with_stored_values(&self, membership: &Membership) -> Self {
        let mut config = self.clone();
        if let Some(tolerance) = membership.find_rollback_tolerance() {
            config.protocol.rollback_tolerance = tolerance.into();
        }
        config
    }

    /// Reads and validates the TOML file at `path`, or `cluster.toml` in the directory `path`.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, ConfigError> {
        let path = path.as_ref();
        // The error of a read would quote the path, which may be the content of a key or a configuration file.
        if ["\n", "-----BEGIN"].iter().any(|marker| path.to_string_lossy().contains(marker)) {
            let message = "its path has a line break or PEM text, expected the path of a file";
            return Err(ConfigError::InvalidValue(message.to_owned()));
        }
        let path = &if path.is_dir() { path.join(CONFIG_FILE_NAME) } else { path.to_owned() };
        let bytes = fs::read(path).map_err(|cause| {
            let may_be_password = path.iter().next().is_some_and(|name| !Path::new(name).exists());
            let path = if may_be_password { &redact_missing_path(path) } else { path };
            create_io_error("read", path)(cause)
        })?;
        let directory = get_parent_directory(path).map_err(create_io_error("read", path))?;
        Self::parse(&bytes, &directory)
            .map_err(|message| ConfigError::InvalidFile { path: path.to_owned(), message })
    }

    /// Validates the configuration, and atomically creates or replaces the file at `path`. Paths
    /// below the file's directory are written relative to it, unless the existing file has them as absolute paths.
    pub fn save(&self, path: impl AsRef<Path>) -> Result<(), ConfigError> {
        let path = path.as_ref();
        let directory = get_parent_directory(path).map_err(create_io_error("write", path))?;
        let text = self.encode_file(&directory, &Self::read_absolute_paths(path))?;
        replace_file(path, text.as_bytes(), 0o666).map_err(create_io_error("write", path))
    }

    /// Checks every value, without reading files or resolving host names.
    pub fn validate(&self) -> Result<(), ConfigError> {
        self.check_values().map_err(ConfigError::InvalidValue)
    }

    /// Fails if the configuration has no cluster id.
    pub fn check_cluster_id(&self) -> Result<(), ConfigError> {
        let message = "cluster_id is missing; run `bootstrap`, which forms the cluster if necessary and adds its id";
        (self.cluster_id != ClusterId::UNASSIGNED)
            .then_some(())
            .ok_or_else(|| ConfigError::InvalidValue(message.to_owned()))
    }

    /// Iterates over the replicas that are not removed.
    pub fn iter_replicas(&self) -> impl Iterator<Item = (ReplicaId, &ReplicaConfig)> {
        (0..=u8::MAX).map(ReplicaId).zip(&self.replicas).filter(|(_, replica)| !replica.is_removed)
    }

    /// Iterates over the ids of the replicas that are not removed.
    pub fn iter_replica_ids(&self) -> impl Iterator<Item = ReplicaId> + use<> {
        self.iter_replicas().map(|(id, _)| id).collect::<Vec<_>>().into_iter()
    }

    /// Returns a copy whose clients present the operator's certificate.
    pub fn to_operator_config(&self) -> Self {
        let (client_certificate, client_key) =
            (self.operator_certificate.clone(), self.operator_key.clone());
        Self { client_certificate, client_key, ..self.clone() }
    }

    /// Creates a configuration with the default paths below `directory`.
    #[doc(hidden)]
    pub fn new(cluster_id: ClusterId, replicas: Vec<ReplicaConfig>, directory: &Path) -> Self {
        let mut config = Self {
            cluster_id,
            authority_certificate: PathBuf::new(),
            authority_key: PathBuf::new(),
            client_certificate: PathBuf::new(),
            client_key: PathBuf::new(),
            operator_certificate: PathBuf::new(),
            operator_key: PathBuf::new(),
            replicas,
            nodes: Vec::new(),
            group_name: None,
            protocol: ProtocolConfig::default(),
            storage: StorageConfig::default(),
            network: NetworkConfig::default(),
            catalog: CatalogConfig::default(),
            archive: None,
        };
        config.complete_paths(directory);
        config
    }

    /// Validates the configuration and returns the membership of a new cluster with its replicas. For
    /// an existing cluster that is only a placeholder.
    #[doc(hidden)]
    pub fn to_membership(&self) -> Result<Membership, ConfigError> {
        self.validate()?;
        self.create_membership().map_err(ConfigError::InvalidValue)
    }

    /// Fails if a replica cannot provide `protocol.rollback_tolerance`. Files with such a value still load, because
    /// backups of earlier releases contain them.
    #[doc(hidden)]
    pub fn check_rollback_tolerance(&self) -> Result<(), ConfigError> {
        let (tolerance, range) = (self.protocol.rollback_tolerance, 0..=MAX_ROLLBACK_TOLERANCE);
        tuning::check_range("protocol.rollback_tolerance", tolerance, range)
            .map_err(ConfigError::InvalidValue)
    }

    /// Parses and validates the content of a file in `directory`.
    #[doc(hidden)]
    pub fn parse(bytes: &[u8], directory: &Path) -> Result<Self, String> {
        let mut config: Self = syntax::parse_edited_toml(bytes, delete_removed_keys)?;
        config.complete_paths(directory);
        config.check_values()?;
        Ok(config)
    }

    fn create_membership(&self) -> Result<Membership, String> {
        let to_member = |(index, (id, replica)): (usize, (ReplicaId, &ReplicaConfig))| {
            let is_voter = index < MAX_VOTER_COUNT;
            let role = if is_voter { MemberRole::Voter } else { MemberRole::Standby };
            // The membership of a group is its route.
            let address = split_member_address(&replica.address).0.map(|_| replica.address.clone());
            Member { id, zone: replica.zone, role, address }
        };
        if !self.nodes.is_empty() {
            return Err(
                "it describes a deployment, expected a cluster or one group of the deployment"
                    .to_owned(),
            );
        }
        let members = self.iter_replicas().enumerate().map(to_member).collect();
        Membership::from_members(Epoch(0), members).map_err(|error| format!("replicas: {error}"))
    }

    fn check_values(&self) -> Result<(), String> {
        let (table, entries) = match self.nodes.is_empty() {
            true => ("replicas", &self.replicas),
            false => ("nodes", &self.nodes),
        };
        let max_count = if self.nodes.is_empty() { MAX_REPLICA_COUNT } else { 1 << u16::BITS };
        if entries.len() > max_count {
            return Err(format!(
                "{table} has {} entries, expected 1 to {max_count}",
                entries.len()
            ));
        } else if entries.is_empty() {
            return Err("missing field `replicas`, or `nodes` for a deployment".to_owned());
        } else if self.nodes.is_empty() {
            check_member_nodes(self.create_membership()?.get_members())?;
        } else if !self.replicas.is_empty() {
            return Err("it has both replicas and nodes, expected only one of them".to_owned());
        }
        let mut addresses = Vec::new();
        for (index, replica) in entries.iter().enumerate().filter(|(_, entry)| !entry.is_removed) {
            let describe = |key: &str, value: &str, reason: &str| {
                format!("{table}[{index}].{key} = {value:?} {reason}")
            };
            let describe_address = |reason: &str| describe("address", &replica.address, reason);
            let address = Address::parse(&replica.address).map_err(describe_address)?;
            if address.is_unspecified() {
                return Err(describe_address("is a wildcard, which only listen_address may be"));
            }
            if let Some((other, _)) = addresses.iter().find(|(_, other)| *other == address) {
                return Err(describe_address(&format!("is also the address of {table}[{other}]")));
            }
            addresses.push((index, address));
            if let Some(value) = &replica.listen_address {
                Address::parse(value)
                    .map_err(|reason| describe("listen_address", value, reason))?;
            }
        }
        self.protocol.validate().map_err(|error| format!("protocol.{error}"))?;
        self.storage.check_values(&self.protocol)?;
        self.archive.as_ref().map(ArchiveConfig::parse_location).transpose()?;
        self.catalog.check_values()?;
        self.network.check_values()
    }

    /// Calls `visit` with each path and its default.
    fn visit_paths(&mut self, mut visit: impl FnMut(&mut PathBuf, String)) {
        for (path, name) in [
            (&mut self.authority_certificate, "authority.pem"),
            (&mut self.authority_key, "authority.key"),
            (&mut self.client_certificate, "client.pem"),
            (&mut self.client_key, "client.key"),
            (&mut self.operator_certificate, "operator.pem"),
            (&mut self.operator_key, "operator.key"),
        ] {
            visit(path, format!("{CERTIFICATE_DIRECTORY}/{name}"));
        }
        for (kind, entries) in [("replica", &mut self.replicas), ("node", &mut self.nodes)] {
            for (index, entry) in entries.iter_mut().enumerate() {
                visit(&mut entry.data_directory, format!("{kind}-{index}"));
                visit(
                    &mut entry.certificate,
                    format!("{CERTIFICATE_DIRECTORY}/{kind}-{index}.pem"),
                );
                visit(&mut entry.key, format!("{CERTIFICATE_DIRECTORY}/{kind}-{index}.key"));
            }
        }
    }

    /// Replaces each omitted path by its default, and makes each relative one start at `directory`.
    #[doc(hidden)]
    pub fn complete_paths(&mut self, directory: &Path) {
        self.visit_paths(|path, default| {
            let is_omitted = path.as_os_str().is_empty();
            *path = if is_omitted { directory.join(default) } else { directory.join(&*path) };
        });
    }

    /// Returns the paths that are written as absolute in the file at `path`, if it is a configuration.
    fn read_absolute_paths(path: &Path) -> Vec<PathBuf> {
        let mut paths = Vec::new();
        if let Ok(Ok(mut config)) = fs::read(path)
            .map(|bytes| syntax::parse_edited_toml::<Self>(&bytes, delete_removed_keys))
        {
            config.visit_paths(|path, _| paths.extend(path.is_absolute().then(|| path.clone())));
        }
        paths
    }

    /// Validates the configuration, and returns the content of a file in the absolute `directory`.
    /// Paths other than `absolute_paths` become relative if they are below it.
    #[doc(hidden)]
    pub fn encode_file(
        &self,
        directory: &Path,
        absolute_paths: &[PathBuf],
    ) -> Result<String, ConfigError> {
        self.validate()?;
        let working_directory = std::path::absolute(".").unwrap_or_default();
        let mut config = self.clone();
        config.visit_paths(|path, _| {
            let absolute_path = working_directory.join(&*path);
            *path = match absolute_path.strip_prefix(directory) {
                _ if absolute_paths.contains(&absolute_path) => absolute_path,
                // An empty path would be loaded as an omitted one.
                Ok(relative_path) if relative_path.as_os_str().is_empty() => ".".into(),
                Ok(relative_path) => relative_path.to_owned(),
                Err(_) => absolute_path,
            };
        });
        toml::to_string(&config).map_err(|error| ConfigError::InvalidValue(error.to_string()))
    }
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

fn create_io_error(operation: &'static str, path: &Path) -> impl FnOnce(io::Error) -> ConfigError {
    move |cause| ConfigError::Io { operation, path: path.to_owned(), cause: Arc::new(cause) }
}

fn get_parent_directory(path: &Path) -> io::Result<PathBuf> {
    let mut path = std::path::absolute(path)?;
    path.pop();
    Ok(path)
}
