//! A file system of a chosen size, which a test without root can fill.
//!
//! It is a tmpfs in the user and mount namespaces of a child process. Other processes of the same user reach
//! it through `/proc/PID/root`, so it outlives a replica and vanishes with that child. It needs Linux 6.6,
//! for `O_DIRECT`, and unprivileged user namespaces.

use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::Errno;
use tempfile::TempDir;

const FILLER_FILE_NAME: &str = "filler";

/// A mounted file system in memory. Dropping it deletes its content.
#[derive(Debug)]
pub struct SmallFileSystem {
    /// Ends when its standard input is closed, also if this process is killed.
    namespace_process: Child,
    path: PathBuf,
    _mount_point: TempDir,
}

impl SmallFileSystem {
    /// Mounts an empty file system of `size_mib`.
    pub fn mount(size_mib: u64) -> io::Result<Self> {
        let mount_point = tempfile::tempdir()?;
        let script =
            format!("mount -t tmpfs -o size={size_mib}m tmpfs \"$0\" && echo mounted && exec cat");
        let mut namespace_process = Command::new("unshare")
            .args(["--map-root-user", "--mount", "sh", "-c", &script])
            .arg(mount_point.path())
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()?;
        let output = namespace_process.stdout.take().expect("the output is piped");
        if BufReader::new(output).lines().next().is_none() {
            let status = namespace_process.wait()?;
            return Err(io::Error::other(format!("cannot mount a tmpfs with unshare: {status}")));
        }
        let path =
            format!("/proc/{}/root{}", namespace_process.id(), mount_point.path().display()).into();
        Ok(Self { namespace_process, path, _mount_point: mount_point })
    }

    /// Returns its root directory. Resolving the symbolic links in this path leaves the file system.
    pub fn get_path(&self) -> &Path {
        &self.path
    }

    /// Takes all space that is free now, as another program would.
    pub fn fill(&self) -> io::Result<()> {
        let file =
            File::options().create(true).append(true).open(self.path.join(FILLER_FILE_NAME))?;
        let mut size = 1 << 26;
        while size >= 4096 {
            match fallocate(&file, FallocateFlags::empty(), file.metadata()?.len(), size) {
                Err(Errno::NOSPC) => size /= 2,
                Err(Errno::INTR) => {}
                result => result?,
            }
        }
        Ok(())
    }

    /// Frees the space that [`SmallFileSystem::fill`] has taken.
    pub fn remove_filler(&self) -> io::Result<()> {
        std::fs::remove_file(self.path.join(FILLER_FILE_NAME))
    }
}

impl Drop for SmallFileSystem {
    fn drop(&mut self) {
        let _ = self.namespace_process.kill();
        let _ = self.namespace_process.wait();
    }
}
