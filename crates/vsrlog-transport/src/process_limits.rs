//! The limits that this process's control groups set on its memory and threads, in cgroup version 1 or 2.

use std::path::{Path, PathBuf};

use procfs::process::{MountInfo, Process};
use procfs::{Current, Meminfo, ProcResult, ProcessCGroup};

/// Returns the lowest memory limit in bytes of this process's control groups and of the machine, or `None`
/// without `/proc`.
pub fn read_memory_limit() -> Option<u64> {
    let machine_bytes = Meminfo::current().ok().map(|meminfo| meminfo.mem_total);
    Controller::find_own("memory").read_memory_limit().into_iter().chain(machine_bytes).min()
}

/// Returns the lowest limit on threads of this process's control groups and of its user, if there is one.
pub fn read_thread_limit() -> Option<u64> {
    let groups = Controller::find_own("pids").0;
    let user_limit = rustix::process::getrlimit(rustix::process::Resource::Nproc).current;
    groups.iter().filter_map(|path| read_number(path, "pids.max")).chain(user_limit).min()
}

/// Returns the resident memory of this process in bytes, or `None` without `/proc`.
pub fn read_resident_bytes() -> Option<u64> {
    Some(Process::myself().and_then(|process| process.statm()).ok()?.resident * procfs::page_size())
}

/// Returns the free pages of the C library's allocator to the kernel, which it otherwise does only at the end of a heap.
pub fn trim_system_heap() {
    #[cfg(target_env = "gnu")]
    #[expect(unsafe_code, reason = "no safe wrapper exists for `malloc_trim`")]
    // SAFETY: `malloc_trim` is thread-safe, and has no precondition.
    unsafe {
        libc::malloc_trim(0);
    }
}

/// The directories of a control group and of its visible ancestors, each of which can have a limit.
#[derive(Default)]
pub(crate) struct Controller(Vec<PathBuf>);

impl Controller {
    /// Returns this process's groups of the controller `name`. Without `/proc`, there are none.
    pub(crate) fn find_own(name: &str) -> Self {
        let find_groups = |process: Process| -> ProcResult<_> {
            let mounts = parse_mounts(&std::fs::read("/proc/self/mountinfo")?);
            Ok(Self::locate_groups(name, &process.cgroups()?.0, &mounts))
        };
        Process::myself().and_then(find_groups).unwrap_or_default()
    }

    fn locate_groups(name: &str, groups: &[ProcessCGroup], mounts: &[MountInfo]) -> Self {
        let mut directories = Vec::new();
        for group in groups {
            let is_hierarchy = |mount: &&MountInfo| match mount.fs_type.as_str() {
                "cgroup2" => group.hierarchy == 0,
                "cgroup" => {
                    mount.super_options.contains_key(name)
                        && group.controllers.iter().any(|controller| controller == name)
                }
                _ => false,
            };
            for mount in mounts.iter().filter(is_hierarchy) {
                if let Ok(path) = Path::new(&group.pathname).strip_prefix(&mount.root) {
                    directories.extend(path.ancestors().map(|path| mount.mount_point.join(path)));
                }
            }
        }
        Self(directories)
    }

    fn read_memory_limit(&self) -> Option<u64> {
        let names = ["memory.max", "memory.high", "memory.limit_in_bytes"];
        self.0.iter().flat_map(|path| names.map(|name| read_number(path, name))).flatten().min()
    }

    /// Returns how many more threads the groups allow now, if one has a limit.
    pub(crate) fn read_spare_thread_count(&self) -> Option<u64> {
        let read_spare_count = |directory: &PathBuf| {
            let limit = read_number(directory, "pids.max")?;
            Some(limit.saturating_sub(read_number(directory, "pids.current")?))
        };
        self.0.iter().filter_map(read_spare_count).min()
    }
}

/// Linux writes the raw bytes of paths, and `Process::mountinfo` fails as a whole if one of them is not UTF-8.
fn parse_mounts(mountinfo: &[u8]) -> Vec<MountInfo> {
    let text = String::from_utf8_lossy(mountinfo);
    text.lines().filter_map(|line| MountInfo::from_line(line).ok()).collect()
}

/// Returns `None` if the group lacks the file `name`, or if that says `max`.
fn read_number(directory: &Path, name: &str) -> Option<u64> {
    std::fs::read_to_string(directory.join(name)).ok()?.trim().parse().ok()
}

#[cfg(test)]
mod tests {
    use procfs::{FromBufRead, ProcessCGroups};

    use super::*;

    /// Writes `files` below a new mount point, which shows the group `root` and has `file_system`.
    fn mount_hierarchy(
        root: &str,
        file_system: &str,
        files: &[(&str, &str)],
    ) -> (MountInfo, tempfile::TempDir) {
        let directory = tempfile::tempdir().unwrap();
        for (name, text) in files {
            let path = directory.path().join(name);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, format!("{text}\n")).unwrap();
        }
        let line = format!("2 1 0:30 {root} {} rw - {file_system}", directory.path().display());
        (MountInfo::from_line(&line).unwrap(), directory)
    }

    fn locate_groups(name: &str, cgroup_file: &str, mount: &MountInfo) -> Controller {
        let groups = ProcessCGroups::from_buf_read(cgroup_file.as_bytes()).unwrap();
        Controller::locate_groups(name, &groups.0, std::slice::from_ref(mount))
    }

    #[test]
    fn lowest_limit_of_all_ancestors_applies_in_version_2() {
        let files = [
            ("slice/memory.max", "900"),
            ("slice/pids.max", "100"),
            ("slice/pids.current", "95"),
            ("slice/unit/memory.max", "max"),
            ("slice/unit/pids.max", "30"),
            ("slice/unit/pids.current", "10"),
            ("slice/other/memory.high", "800"),
        ];
        let (mount, _directory) = mount_hierarchy("/", "cgroup2 cgroup2 rw", &files);
        for (path, expected) in
            [("/slice/unit", Some(900)), ("/slice/other", Some(800)), ("/", None)]
        {
            let controller = locate_groups("memory", &format!("0::{path}\n"), &mount);
            assert_eq!(controller.read_memory_limit(), expected);
        }
        assert_eq!(
            locate_groups("pids", "0::/slice/unit\n", &mount).read_spare_thread_count(),
            Some(5)
        );
    }

    #[test]
    fn mount_point_that_is_not_utf8_hides_no_other_mount() {
        let mounts = parse_mounts(b"2 1 0:30 / /mnt/donn\xe9es rw - tmpfs tmpfs rw\n3 1 0:31 / /cgroup rw - cgroup2 cgroup2 rw\n");
        let groups = ProcessCGroups::from_buf_read(&b"0::/\n"[..]).unwrap();
        assert_eq!(
            Controller::locate_groups("memory", &groups.0, &mounts).0,
            [Path::new("/cgroup")]
        );
    }

    #[test]
    fn container_finds_its_group_at_the_mount_point_in_version_1() {
        let files = [("memory.limit_in_bytes", "700")];
        let (mount, _directory) = mount_hierarchy("/docker/a", "cgroup cgroup rw,memory", &files);
        let controller = locate_groups("memory", "8:pids:/\n4:memory:/docker/a\n0::/\n", &mount);
        assert_eq!(controller.read_memory_limit(), Some(700));
    }
}
