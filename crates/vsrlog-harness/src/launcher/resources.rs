//! Free memory and disk space, and what a process and a directory use of them.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, ensure};

/// The number of bytes in a GiB.
pub const GIB: f64 = (1u64 << 30) as f64;

/// Fails unless `memory_bytes` of memory, and `disk_bytes` in the file system of `directory`, are
/// available.
pub fn check_free_resources(
    directory: &Path,
    memory_bytes: u64,
    disk_bytes: u64,
) -> anyhow::Result<()> {
    let format_gib = |bytes: u64| format!("{:.1} GiB", bytes as f64 / GIB);
    let statistics = rustix::fs::statvfs(directory)
        .with_context(|| format!("cannot get the free space in {}", directory.display()))?;
    let free_disk_bytes = statistics.f_bavail * statistics.f_frsize;
    ensure!(
        disk_bytes <= free_disk_bytes,
        "the run needs about {} of disk space in {}, but {} is free",
        format_gib(disk_bytes),
        directory.display(),
        format_gib(free_disk_bytes),
    );
    let free_memory_bytes = get_available_memory_bytes().unwrap_or(u64::MAX);
    ensure!(
        memory_bytes <= free_memory_bytes,
        "the run needs about {} of memory, but {} is available",
        format_gib(memory_bytes),
        format_gib(free_memory_bytes),
    );
    Ok(())
}

/// Returns whether `directory` is in a file system that has no disk, where a sync does nothing.
pub fn is_in_memory(directory: &Path) -> bool {
    rustix::fs::statfs(directory).is_ok_and(|statistics| statistics.f_type == libc::TMPFS_MAGIC)
}

fn get_available_memory_bytes() -> Option<u64> {
    let container_limit = std::fs::read_to_string("/sys/fs/cgroup/memory.max").ok();
    let container_limit = container_limit.and_then(|text| text.trim().parse().ok());
    Some(
        read_size_field("/proc/meminfo", "MemAvailable:")?.min(container_limit.unwrap_or(u64::MAX)),
    )
}

/// Returns the peak resident set size of the running process `pid`.
pub(super) fn get_peak_rss_bytes(pid: u32) -> Option<u64> {
    read_size_field(&format!("/proc/{pid}/status"), "VmHWM:")
}

/// Returns the resident set size of the running process `pid`.
pub(super) fn get_rss_bytes(pid: u32) -> Option<u64> {
    read_size_field(&format!("/proc/{pid}/status"), "VmRSS:")
}

fn read_size_field(path: &str, name: &str) -> Option<u64> {
    let text = std::fs::read_to_string(path).ok()?;
    let value = text.lines().find_map(|line| line.strip_prefix(name))?;
    Some(value.split_whitespace().next()?.parse::<u64>().ok()? * 1024)
}

/// Returns the allocated size of the files under `path`. Files that disappear meanwhile count as 0.
pub fn get_disk_usage_bytes(path: &Path) -> u64 {
    let entries = std::fs::read_dir(path).into_iter().flatten().flatten();
    entries
        .map(|entry| match entry.metadata() {
            Ok(metadata) if metadata.is_dir() => get_disk_usage_bytes(&entry.path()),
            Ok(metadata) => metadata.blocks() * 512,
            Err(_) => 0,
        })
        .sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn insufficient_resources_are_named() {
        let directory = tempfile::tempdir().unwrap();
        let get_error = |memory_bytes, disk_bytes| {
            check_free_resources(directory.path(), memory_bytes, disk_bytes)
                .unwrap_err()
                .to_string()
        };
        check_free_resources(directory.path(), 1, 1).unwrap();
        assert!(get_error(1 << 60, 1).contains("of memory"));
        assert!(get_error(1, 1 << 60).contains("of disk space"));
    }
}
