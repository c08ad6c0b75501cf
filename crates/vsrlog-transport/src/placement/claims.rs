//! Selects cores that no other replica on the machine has selected.
//!
//! Loads cannot show that: replicas start together, and even at a low load they all work at the same instants.

use std::cmp::Reverse;
use std::io;
use std::net::Shutdown;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

use super::layout::{MAX_CORE_COUNT, MIN_CORE_COUNT};
use super::usage::Usage;

/// A core with a higher load is selected only for lack of others.
const MAX_IDLE_LOAD: f64 = 0.5;

/// Cores that no other process of this network namespace claims while this exists.
pub(super) struct CoreClaims {
    pub(super) cores: Vec<usize>,
    /// A claim is the name of an abstract socket, which needs no permission and ends with its process.
    _sockets: Vec<UnixDatagram>,
}

impl CoreClaims {
    /// Claims the first free ones of `candidates`. Returns `None` if those are too few for a layout.
    pub(super) fn claim_cores(name_prefix: &str, candidates: &[usize]) -> Option<Self> {
        let claim_core = |&core| Some((core, bind_name(&format!("{name_prefix}-{core}")).ok()?));
        let (cores, sockets): (Vec<_>, _) =
            candidates.iter().filter_map(claim_core).take(MAX_CORE_COUNT).unzip();
        (cores.len() >= MIN_CORE_COUNT).then_some(Self { cores, _sockets: sockets })
    }
}

fn bind_name(name: &str) -> io::Result<UnixDatagram> {
    let socket = UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(name)?)?;
    socket.shutdown(Shutdown::Read).map(|()| socket)
}

/// The fixed properties of a core. Lower values are preferred.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct CoreRank {
    /// Whether it is a further hardware thread of a physical core.
    is_sibling: bool,
    /// Differs on processors with efficiency cores.
    capacity: Reverse<usize>,
    /// Linux fills the cores with low numbers first.
    core: Reverse<usize>,
}

impl CoreRank {
    pub(super) fn read_rank(core: usize) -> Self {
        let read_first_number = |name: &str| {
            let text = std::fs::read_to_string(format!("/sys/devices/system/cpu/cpu{core}/{name}"));
            text.ok()?.split(|letter: char| !letter.is_ascii_digit()).next()?.parse().ok()
        };
        Self {
            is_sibling: read_first_number("topology/thread_siblings_list").unwrap_or(core) != core,
            capacity: Reverse(read_first_number("cpu_capacity").unwrap_or(0)),
            core: Reverse(core),
        }
    }
}

/// Returns the cores of `ranks` in the order of preference.
pub(super) fn sort_candidates(ranks: &[CoreRank], usage: &Usage) -> Vec<usize> {
    let mut ranks = ranks.to_vec();
    ranks.sort_by_key(|&rank| (usage.get_core_load(rank.core.0) > MAX_IDLE_LOAD, rank));
    ranks.iter().map(|rank| rank.core.0).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn claims_are_disjoint_until_they_are_dropped() {
        let prefix = format!("vsrlog-test-{}", std::process::id());
        let claim = |core_count| CoreClaims::claim_cores(&prefix, &Vec::from_iter(0..core_count));
        let first_claims = claim(9).unwrap();
        assert!(claim(8).is_none());
        let second_claims = claim(9).unwrap();
        assert_eq!(first_claims.cores, [0, 1, 2, 3, 4]);
        assert_eq!(second_claims.cores, [5, 6, 7, 8]);
        drop(first_claims);
        assert_eq!(claim(9).unwrap().cores, [0, 1, 2, 3, 4]);
    }

    #[test]
    fn idle_physical_and_fast_cores_come_first() {
        let create_rank = |core| CoreRank {
            is_sibling: core == 3,
            capacity: Reverse(if core == 2 { 512 } else { 1_024 }),
            core: Reverse(core),
        };
        let core_loads = (0..).zip([0.0, 0.3, 0.0, 0.0, 0.9]).collect();
        let usage = Usage { core_loads, own_load: 0.0 };
        assert_eq!(sort_candidates(&[0, 1, 2, 3, 4].map(create_rank), &usage), [1, 0, 2, 3, 4]);
    }
}
