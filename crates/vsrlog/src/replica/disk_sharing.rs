//! Finds out whether another replica of the cluster has its data directory on the same file system.
//!
//! Each replica holds the name of an abstract socket, which needs no permission and ends with its process. Replicas in
//! different network namespaces do not see each other, and then only lose the gain of a deferred write.

use std::net::Shutdown;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::path::Path;
use std::time::{Duration, Instant};

use vsrlog_format::types::{ClusterId, ReplicaId};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Shows the other replicas on the machine which file system this one uses.
pub(super) struct DiskSharing {
    name_prefix: String,
    replica: ReplicaId,
    check_time: Instant,
    _socket: UnixDatagram,
}

fn create_address(name_prefix: &str, replica: ReplicaId) -> std::io::Result<SocketAddr> {
    SocketAddr::from_abstract_name(format!("{name_prefix}-{replica}"))
}

impl DiskSharing {
    /// Returns `None` if `directory` does not exist, as with a custom disk, or the socket is refused.
    pub(super) fn announce(
        cluster: ClusterId,
        replica: ReplicaId,
        directory: &Path,
    ) -> Option<Self> {
        let name_prefix = format!("vsrlog-disk-{cluster}-{:x}", directory.metadata().ok()?.dev());
        let socket = UnixDatagram::bind_addr(&create_address(&name_prefix, replica).ok()?).ok()?;
        socket.shutdown(Shutdown::Read).ok()?;
        Some(Self { name_prefix, replica, check_time: Instant::now(), _socket: socket })
    }

    /// Returns whether another of `members` uses the file system, or `None` if no check is due at `now`.
    pub(super) fn poll_shared(
        &mut self,
        mut members: impl Iterator<Item = ReplicaId>,
        now: Instant,
    ) -> Option<bool> {
        if now < self.check_time {
            return None;
        }
        self.check_time = now + CHECK_INTERVAL;
        let socket = UnixDatagram::unbound().ok()?;
        Some(members.any(|member| {
            member != self.replica
                && create_address(&self.name_prefix, member)
                    .and_then(|address| socket.connect_addr(&address))
                    .is_ok()
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn disk_is_shared_only_with_a_running_member_on_the_same_file_system() {
        let (cluster, directory) = (u128::from(std::process::id()), std::env::temp_dir());
        let announce = |cluster: u128, id, directory: &Path| {
            DiskSharing::announce(cluster.into(), ReplicaId(id), directory).unwrap()
        };
        let mut sharing = announce(cluster, 0, &directory);
        let mut now = Instant::now();
        let mut poll_shared = |elapsed| {
            now += elapsed;
            sharing.poll_shared((0..3).map(ReplicaId), now)
        };
        let _others = [
            announce(cluster, 1, Path::new("/proc")),
            announce(cluster | 1 << 64, 1, &directory),
            announce(cluster, 3, &directory),
        ];
        assert_eq!(poll_shared(Duration::ZERO), Some(false));

        let member = announce(cluster, 2, &directory);
        assert_eq!([CHECK_INTERVAL / 2; 2].map(&mut poll_shared), [None, Some(true)]);

        drop(member);
        assert_eq!(poll_shared(CHECK_INTERVAL), Some(false));
    }
}
