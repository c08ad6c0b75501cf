//! Makes a directory, and the path to it, durable.
//!
//! A name is durable only once its parent is synced. A directory that exists may have been created by `mkdir`, or by
//! a process that was killed before that sync, so its ancestors are synced whoever created them.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use rustix::fs::{XattrFlags, getxattr, setxattr};
use vsrlog_format::types::Checksum;

use crate::file_identity::FileIdentity;

/// The extended attribute of a directory that identifies the mount whose source is known to be durable.
const SYNCED_MOUNT_ATTRIBUTE: &str = "user.vsrlog.synced_mount";

/// Each `fsync` may flush the device, even for a clean file. So a larger directory is synced with one `syncfs`, although
/// that waits for the writes of other programs.
const MAX_FSYNC_COUNT: usize = 4096;

/// Creates `path` and its ancestors with `mode` if they are missing, and [syncs the ancestors](sync_ancestors).
pub fn create_directory(path: &Path, mode: u32) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(mode).create(path)?;
    sync_ancestors(path)
}

/// Makes the names durable that lead to the existing directory `path`, including those of symbolic links in it, and
/// those of the source of a bind mount.
///
/// It skips a directory that this user may not read, or whose file system has no `fsync` for it.
pub fn sync_ancestors(path: &Path) -> io::Result<()> {
    // A process without `/proc` sees no mounts.
    let mounts = fs::read("/proc/self/mountinfo").unwrap_or_default();
    let canonical_path = path.canonicalize().unwrap_or_default();
    if let Some((root, mount_point)) = find_hidden_source(&mounts, &canonical_path) {
        let sync_file_system = || Ok(rustix::fs::syncfs(File::open(path)?)?);
        skip_unsupported(sync_hidden_source(path, &root, &mount_point, sync_file_system), path)?;
    }
    let mut sources = list_bind_sources(&mounts, &canonical_path);
    // The source may have been deleted, or be covered by another mount.
    sources.retain(|source| source.is_dir());
    let (path, mut visited_ids) = (std::path::absolute(path)?, BTreeSet::new());
    let paths = [&path].into_iter().chain(&sources);
    for mut ancestor in paths.flat_map(|path| path.ancestors()).map(Path::to_owned) {
        // `..` is the parent of a link's target. `canonicalize` would fail for a path through `/proc/PID/root`.
        while let Some(metadata) = skip_unsupported(ancestor.metadata(), &ancestor)?
            && visited_ids.insert((metadata.dev(), metadata.ino()))
        {
            sync_path(&ancestor)?;
            ancestor.push("..");
        }
    }
    Ok(())
}

/// Syncs the file system of `path`, which is the only way to reach the parent of the source `root` of `mount_point`.
///
/// That waits for the writes of other programs, so an attribute of `path` records it for this mount.
fn sync_hidden_source(
    path: &Path,
    root: &Path,
    mount_point: &Path,
    mut sync_file_system: impl FnMut() -> io::Result<()>,
) -> io::Result<()> {
    let identity = File::open(mount_point).and_then(FileIdentity::from_file).ok();
    let expected = Checksum::compute(format!("{root:?} {identity:?}").as_bytes()).0;
    let mut stored = Checksum::default().0;
    if getxattr(path, SYNCED_MOUNT_ATTRIBUTE, &mut stored[..]).is_ok() && stored == expected {
        return Ok(());
    }
    // The first call also reports an old error of another program's file.
    sync_file_system().or_else(|_| sync_file_system())?;
    // Without the attribute, the next call syncs again.
    let _ = setxattr(path, SYNCED_MOUNT_ATTRIBUTE, &expected, XattrFlags::empty());
    Ok(())
}

/// Returns the device, the root and the mount point of each line of `mounts`, the content of `/proc/self/mountinfo`.
fn parse_mounts(mounts: &[u8]) -> Vec<(&[u8], PathBuf, PathBuf)> {
    Vec::from_iter(mounts.split(|&byte| byte == b'\n').filter_map(|line| {
        let mut fields = line.split(|&byte| byte == b' ').skip(2);
        Some((fields.next()?, decode_path(fields.next()?), decode_path(fields.next()?)))
    }))
}

/// Returns the root and the mount point of the mount that has `path`, unless some mount shows its whole file system.
fn find_hidden_source(mounts: &[u8], path: &Path) -> Option<(PathBuf, PathBuf)> {
    let mounts = parse_mounts(mounts);
    let (device, root, point) = (mounts.iter().filter(|(.., point)| path.starts_with(point)))
        .max_by_key(|(.., point)| point.as_os_str().len())?;
    let is_visible = mounts.iter().any(|mount| mount.0 == *device && mount.1 == Path::new("/"));
    (!is_visible).then(|| (root.clone(), point.clone()))
}

/// Returns the other paths of the mount points above `path`.
fn list_bind_sources(mounts: &[u8], path: &Path) -> Vec<PathBuf> {
    let mounts = parse_mounts(mounts);
    let mut sources = Vec::new();
    for (device, root, _) in mounts.iter().filter(|(.., point)| path.starts_with(point)) {
        for (_, other_root, point) in mounts.iter().filter(|mount| mount.0 == *device) {
            let suffix = root.strip_prefix(other_root).ok().filter(|_| root != other_root);
            sources.extend(suffix.map(|suffix| point.join(suffix)));
        }
    }
    sources
}

/// The kernel writes white space and backslashes as a backslash with three octal digits.
fn decode_path(field: &[u8]) -> PathBuf {
    let mut parts = field.split(|&byte| byte == b'\\');
    let mut bytes = parts.next().unwrap_or_default().to_vec();
    for (digits, text) in parts.filter_map(|part| part.split_at_checked(3)) {
        bytes.push(digits.iter().fold(0, |byte, digit| byte << 3 | digit & 7));
        bytes.extend(text);
    }
    OsString::from_vec(bytes).into()
}

/// Syncs `directory`, and each regular file and directory below it that this user may read.
pub(crate) fn sync_all_paths(directory: &Path) -> io::Result<()> {
    let list = |max_count| {
        let mut paths = Vec::new();
        list_paths(directory, max_count, &mut paths).map(|()| paths)
    };
    sync_paths(list, || Ok(rustix::fs::syncfs(File::open(directory)?)?), sync_path)
}

/// `list` may stop once it has more paths than its argument, because a long history has millions of files.
fn sync_paths(
    list: impl Fn(usize) -> io::Result<Vec<PathBuf>>,
    sync_file_system: impl FnOnce() -> io::Result<()>,
    mut sync_file: impl FnMut(&Path) -> io::Result<()>,
) -> io::Result<()> {
    let mut paths = list(MAX_FSYNC_COUNT)?;
    if paths.len() > MAX_FSYNC_COUNT {
        // `syncfs` also reports an old error of another program's file. `fsync` reports only those of its own file.
        if sync_file_system().is_ok() {
            return Ok(());
        }
        paths = list(usize::MAX)?;
    }
    paths.iter().try_for_each(|path| sync_file(path))
}

fn list_paths(directory: &Path, max_count: usize, paths: &mut Vec<PathBuf>) -> io::Result<()> {
    for entry in skip_unsupported(directory.read_dir(), directory)?.into_iter().flatten() {
        if paths.len() > max_count {
            break;
        }
        let entry = entry?;
        let file_type = entry.file_type()?;
        if file_type.is_dir() {
            list_paths(&entry.path(), max_count, paths)?;
        } else if file_type.is_file() {
            paths.push(entry.path());
        }
    }
    paths.push(directory.to_owned());
    Ok(())
}

fn sync_path(path: &Path) -> io::Result<()> {
    skip_unsupported(File::open(path).and_then(|file| file.sync_all()), path).map(drop)
}

fn skip_unsupported<T>(result: io::Result<T>, path: &Path) -> io::Result<Option<T>> {
    result.map(Some).or_else(|error| match error.kind() {
        ErrorKind::PermissionDenied
        | ErrorKind::ReadOnlyFilesystem
        | ErrorKind::InvalidInput
        | ErrorKind::Unsupported => Ok(None),
        kind => Err(io::Error::new(kind, format!("cannot sync {}: {error}", path.display()))),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the numbers of calls of `syncfs` and `fsync` for `path_count` paths.
    fn count_syncs(path_count: usize, syncfs_result: io::Result<()>) -> (usize, usize) {
        let (mut syncfs_count, mut fsync_count) = (0, 0);
        let sync_file_system = || {
            syncfs_count += 1;
            syncfs_result
        };
        let sync_file = |_: &Path| {
            fsync_count += 1;
            Ok(())
        };
        sync_paths(
            |max_count| Ok(vec![PathBuf::new(); path_count.min(max_count.saturating_add(1))]),
            sync_file_system,
            sync_file,
        )
        .unwrap();
        (syncfs_count, fsync_count)
    }

    #[test]
    fn only_a_large_directory_syncs_its_file_system_and_its_call_count_does_not_grow() {
        assert_eq!(count_syncs(4096, Ok(())), (0, 4096));
        assert_eq!(count_syncs(4097, Ok(())), (1, 0));
        assert_eq!(count_syncs(100_000, Ok(())), (1, 0));
    }

    #[test]
    fn only_an_error_of_its_own_file_fails_the_sync_of_a_large_directory() {
        let create_error = || Err(ErrorKind::StorageFull.into());
        assert_eq!(count_syncs(4097, create_error()), (1, 4097));
        sync_paths(|_| Ok(vec![PathBuf::new(); 4097]), create_error, |_| create_error())
            .unwrap_err();
    }

    #[test]
    fn ancestor_without_fsync_is_skipped() {
        let error = File::open("/proc").unwrap().sync_all().unwrap_err();
        assert_eq!(error.kind(), ErrorKind::InvalidInput);
        sync_ancestors(Path::new("/proc/self/fd")).unwrap();
    }

    #[test]
    fn source_of_a_bind_mount_is_found_through_another_mount_of_its_device() {
        let mounts = b"1 0 8:1 / / rw - ext4 /dev/sda1 rw\n\
            2 1 8:2 /pool /mnt/a\\040disk rw - xfs /dev/sda2 rw\n\
            3 1 8:2 /pool/new\\134volume /data rw - xfs /dev/sda2 rw\n\
            4 1 8:2 /pool/other /database rw - xfs /dev/sda2 rw\n";
        let list_sources = |path| list_bind_sources(mounts, Path::new(path));
        assert_eq!(list_sources("/data/replica"), [Path::new("/mnt/a disk/new\\volume")]);
        assert_eq!(list_sources("/mnt/a disk/replica"), [] as [&Path; 0]);
    }

    #[test]
    fn source_is_hidden_unless_a_mount_shows_the_root_of_its_device() {
        let mounts = b"1 0 8:1 / / rw - ext4 /dev/sda1 rw\n\
            2 1 8:1 /srv/volume /visible rw - ext4 /dev/sda1 rw\n\
            3 1 8:2 /pool/volume /data rw - xfs /dev/sda2 rw\n\
            4 3 8:3 / /data/disk rw - xfs /dev/sda3 rw\n";
        let find_source = |path| find_hidden_source(mounts, Path::new(path));
        assert_eq!(find_source("/data/replica"), Some(("/pool/volume".into(), "/data".into())));
        for path in ["/visible/replica", "/data/disk/replica", "/database", ""] {
            assert_eq!(find_source(path), None, "{path}");
        }
    }

    #[test]
    fn hidden_source_is_synced_once_for_each_mount() {
        let [volume, other_volume] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let count_calls = |root: &str, mount_point: &Path, error_count: usize| {
            let mut call_count = 0;
            let result = sync_hidden_source(volume.path(), Path::new(root), mount_point, || {
                call_count += 1;
                if call_count > error_count { Ok(()) } else { Err(ErrorKind::StorageFull.into()) }
            });
            (call_count, result.is_ok())
        };
        assert_eq!(count_calls("/a", volume.path(), 2), (2, false));
        assert_eq!(count_calls("/a", volume.path(), 1), (2, true));
        assert_eq!(count_calls("/a", volume.path(), 0), (0, true));
        assert_eq!(count_calls("/b", volume.path(), 0), (1, true));
        assert_eq!(count_calls("/b", other_volume.path(), 0), (1, true));
    }
}
