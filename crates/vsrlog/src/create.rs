//! Creates a cluster: its id, certificates, initial data directories and configuration file.
//!
//! Each directory is created exclusively, so nothing is overwritten and two concurrent calls cannot
//! mix their files. The configuration file is written last: if it exists, the cluster is complete.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use vsrlog_format::quorum::InvalidMembership;
use vsrlog_format::route::NodeId;
use vsrlog_format::storage::DurableState;
use vsrlog_format::types::{ClusterId, ReplicaId};
use vsrlog_storage::{FileDisk, ReplicaIdentity, StorageError, format_directory};
use vsrlog_transport::{CertificateAuthority, CertificateError, Identity};

use crate::config::{
    ArchiveConfig, CERTIFICATE_DIRECTORY, CONFIG_FILE_NAME, Config, ConfigError, ReplicaConfig,
    ReplicaLocation,
};
use crate::objects::{Location, ObjectError, SegmentObjects};

/// Why [`create_cluster`] or [`mark_archive`] failed. It has removed whatever it had created.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
#[expect(missing_docs, reason = "the error messages describe the variants")]
pub enum CreateError {
    #[error("{} already exists; creating a cluster overwrites nothing", .0.display())]
    AlreadyExists(PathBuf),
    #[error("cannot create {}: {cause}", path.display())]
    Io { path: PathBuf, cause: io::Error },
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error("cannot mark the archive: {0}")]
    Archive(ObjectError),
    #[error("cannot format {}: {cause}", path.display())]
    Storage { path: PathBuf, cause: StorageError },
}

/// Creates a cluster in `directory`, which is created if it is missing.
///
/// | Path | Content |
/// |---|---|
/// | `cluster.toml` | The returned configuration |
/// | `certificates/` | The authority, one certificate per replica, one for clients, one for operators, and their keys |
/// | `replica-N/` | The initial data directory of replica N |
///
/// Move each data directory to its machine, and keep no copy: a replica that started from it again
/// would vote as if it had never acknowledged anything. A replacement starts without a directory.
pub fn create_cluster(
    directory: impl AsRef<Path>,
    locations: &[ReplicaLocation],
) -> Result<Config, CreateError> {
    create_cluster_with_archive(directory, locations, None)
}

/// Like [`create_cluster`], and sets and [marks](mark_archive) [`Config::archive`]. An archive's directory is
/// created if it is missing.
pub fn create_cluster_with_archive(
    directory: impl AsRef<Path>,
    locations: &[ReplicaLocation],
    archive: Option<ArchiveConfig>,
) -> Result<Config, CreateError> {
    create_cluster_with(directory.as_ref(), locations, locations.len(), |config| {
        config.archive = archive;
        let Some(archive) = &config.archive else { return Ok(()) };
        create_archive_directory(archive)?;
        open_configured_archive(config)?.write_marker().map_err(CreateError::Archive)
    })
}

/// Like [`create_cluster_with_archive`], but creates neither a cluster id nor data directories. The replicas get both
/// from [`form_cluster`](crate::formation::form_cluster), which also marks the archive. An archive's directory must
/// exist on their machines by then.
pub fn create_configuration(
    directory: impl AsRef<Path>,
    locations: &[ReplicaLocation],
    archive: Option<ArchiveConfig>,
) -> Result<Config, CreateError> {
    create_files(ClusterId::UNASSIGNED, directory.as_ref(), locations, locations.len(), |config| {
        config.archive = archive;
        Ok(())
    })
}

fn create_archive_directory(archive: &ArchiveConfig) -> Result<(), CreateError> {
    if let (Location::Directory(path), _) =
        archive.parse_location().map_err(ConfigError::InvalidValue)?
    {
        vsrlog_storage::create_directory(&path, 0o700)
            .map_err(|cause| CreateError::Io { path, cause })?;
    }
    Ok(())
}

/// Declares that the store at [`Config::archive`] is the archive of this cluster. Call it once after adding an archive
/// to a cluster, or after replacing a lost one. The replicas may be running, and a directory must exist.
///
/// Replicas do not use an empty store without this marker, because it may be the mount point of an archive that is not
/// mounted. For the same reason, do not call this at each start. If the store had no marker, the replicas verify every
/// object again, and upload those that it lacks.
pub fn mark_archive(config: &Config) -> Result<(), CreateError> {
    open_configured_archive(config)?.renew_marker().map_err(CreateError::Archive)
}

fn open_configured_archive(config: &Config) -> Result<Arc<SegmentObjects>, ConfigError> {
    SegmentObjects::open_archive(config)?
        .ok_or_else(|| ConfigError::InvalidValue("the table [archive] is missing".to_owned()))
}

/// Like [`create_cluster`], but calls `prepare` before the configuration file is written. It may change
/// the configuration and fill the data directories, and must leave only `voter_count` voters.
pub(crate) fn create_cluster_with<E: From<CreateError>>(
    directory: &Path,
    locations: &[ReplicaLocation],
    voter_count: usize,
    prepare: impl FnOnce(&mut Config) -> Result<(), E>,
) -> Result<Config, E> {
    let cluster_id = crate::random::generate_unique_number().into();
    create_files(cluster_id, directory, locations, voter_count, prepare)
}

pub(crate) fn create_files<E: From<CreateError>>(
    cluster_id: ClusterId,
    directory: &Path,
    locations: &[ReplicaLocation],
    voter_count: usize,
    prepare: impl FnOnce(&mut Config) -> Result<(), E>,
) -> Result<Config, E> {
    let directory = &std::path::absolute(directory).map_err(create_io_error(directory))?;
    let replicas = locations.iter().cloned().map(ReplicaConfig::from).collect();
    let config = Config::new(cluster_id, replicas, directory);
    if config.to_membership().map_err(CreateError::from)?.get_voter_count() < voter_count {
        let message = format!("replicas: {}", InvalidMembership::VoterCount(voter_count));
        return Err(CreateError::from(ConfigError::InvalidValue(message)).into());
    }
    create_configured_files(config, directory, prepare)
}

/// Creates the certificates, the data directories and the file of the valid `config` in the absolute `directory`.
pub(crate) fn create_configured_files<E: From<CreateError>>(
    mut config: Config,
    directory: &Path,
    prepare: impl FnOnce(&mut Config) -> Result<(), E>,
) -> Result<Config, E> {
    let mut created = create_directories(&config, directory)?;
    let reservation = reserve_config_space(directory)?;
    prepare(&mut config)?;
    drop(reservation);
    let config_path = created.config_file.insert(directory.join(CONFIG_FILE_NAME));
    config.save(config_path).map_err(CreateError::from)?;
    created.keep_paths();
    Ok(config)
}

/// Returns an unlinked file that keeps space for the configuration file, because a restore may fill the disk.
fn reserve_config_space(directory: &Path) -> Result<std::fs::File, CreateError> {
    const RESERVED_BYTES: usize = 64 << 10;
    let path = directory.join(format!("{CONFIG_FILE_NAME}.{}", rand::random::<u64>()));
    let create_file = || {
        let mut file = std::fs::File::create_new(&path)?;
        std::fs::remove_file(&path)?;
        io::Write::write_all(&mut file, &[0; RESERVED_BYTES]).map(|()| file)
    };
    create_file().map_err(create_io_error(&path))
}

fn create_directories(config: &Config, directory: &Path) -> Result<CreatedPaths, CreateError> {
    let config_path = directory.join(CONFIG_FILE_NAME);
    if config_path.symlink_metadata().is_ok() {
        return Err(CreateError::AlreadyExists(config_path));
    }

    let mut created = CreatedPaths::default();
    created.create_missing_ancestors(directory)?;
    let certificate_directory = directory.join(CERTIFICATE_DIRECTORY);
    created.create_directory(&certificate_directory)?;
    write_certificates(config, &certificate_directory)?;
    if config.cluster_id == ClusterId::UNASSIGNED {
        return Ok(created);
    }
    for (replica, replica_config) in config.iter_replica_ids().zip(&config.replicas) {
        let path = &replica_config.data_directory;
        created.create_directory(path)?;
        format_initial_directory(config, replica, path)?;
    }
    config.nodes.iter().try_for_each(|node| created.create_directory(&node.data_directory))?;
    Ok(created)
}

/// Formats the empty directory `path` for the initial member `replica` of `config`.
pub(crate) fn format_initial_directory(
    config: &Config,
    replica: ReplicaId,
    path: &Path,
) -> Result<(), CreateError> {
    let identity = ReplicaIdentity {
        cluster: config.cluster_id,
        replica,
        membership: config.to_membership()?,
    };
    FileDisk::open(path)
        .and_then(|disk| format_directory(&disk, &identity, DurableState::default()))
        .map_err(|cause| CreateError::Storage { path: path.to_owned(), cause })
}

fn write_certificates(config: &Config, directory: &Path) -> Result<(), CreateError> {
    let authority = CertificateAuthority::generate()?;
    authority.save(&config.authority_certificate, &config.authority_key)?;
    let client = authority.issue_certificate(&Identity::Client("default".to_owned()))?;
    client.save(&config.client_certificate, &config.client_key)?;
    let operator = authority.issue_certificate(&Identity::Operator("default".to_owned()))?;
    operator.save(&config.operator_certificate, &config.operator_key)?;
    for (replica, replica_config) in config.iter_replica_ids().zip(&config.replicas) {
        let mut issued = authority.issue_certificate(&Identity::Replica(replica))?;
        issued.certificate_pem += &format!("{}an initial member\n", Config::ORIGIN_COMMENT_PREFIX);
        issued.save(&replica_config.certificate, &replica_config.key)?;
    }
    for (id, node) in (0..=u16::MAX).map(NodeId).zip(&config.nodes) {
        authority.issue_certificate(&Identity::Node(id))?.save(&node.certificate, &node.key)?;
    }
    sync_directory(directory)
}

pub(crate) fn sync_directory(path: &Path) -> Result<(), CreateError> {
    crate::files::sync_directory(path).map_err(create_io_error(path))
}

pub(crate) fn create_io_error(path: &Path) -> impl FnOnce(io::Error) -> CreateError {
    move |cause| match cause.kind() {
        io::ErrorKind::AlreadyExists => CreateError::AlreadyExists(path.to_owned()),
        _ => CreateError::Io { path: path.to_owned(), cause },
    }
}

/// Removes what was created when it is dropped.
#[derive(Default)]
struct CreatedPaths {
    /// Removed only if empty, because others may have put files there.
    ancestors: Vec<PathBuf>,
    directories: Vec<PathBuf>,
    config_file: Option<PathBuf>,
}

impl CreatedPaths {
    fn create_missing_ancestors(&mut self, path: &Path) -> Result<(), CreateError> {
        self.ancestors =
            path.ancestors().take_while(|path| !path.exists()).map(Path::to_owned).collect();
        vsrlog_storage::create_directory(path, 0o777).map_err(create_io_error(path))
    }

    fn create_directory(&mut self, path: &Path) -> Result<(), CreateError> {
        fs::create_dir(path).map_err(create_io_error(path))?;
        self.directories.push(path.to_owned());
        path.parent().map_or(Ok(()), sync_directory)
    }

    fn keep_paths(&mut self) {
        self.ancestors.clear();
        self.directories.clear();
        self.config_file = None;
    }
}

impl Drop for CreatedPaths {
    fn drop(&mut self) {
        // The error that caused the removal is the one to report.
        self.config_file.iter().for_each(|path| drop(fs::remove_file(path)));
        self.directories.iter().for_each(|path| drop(fs::remove_dir_all(path)));
        self.ancestors.iter().for_each(|path| drop(fs::remove_dir(path)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn configuration_is_saved_although_the_data_fills_the_disk() {
        let disk = vsrlog_harness::SmallFileSystem::mount(8).unwrap();
        let directory = disk.get_path().join("cluster");
        let locations = [ReplicaLocation::new("127.0.0.1:1", 0)];
        let fill_disk = |_: &mut Config| disk.fill().map_err(create_io_error(&directory));
        let config = create_cluster_with(&directory, &locations, 1, fill_disk).unwrap();
        let saved = Config::load(directory.join(CONFIG_FILE_NAME)).unwrap();
        assert_eq!(saved.cluster_id, config.cluster_id);
    }
}
