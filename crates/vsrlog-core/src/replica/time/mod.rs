//! The time of the log. Majorities here are of all configured voters, including demoted ones.
//!
//! Every heartbeat reports its sender's wall clock, start time and steady clock, which `steady_clock` defines. Two clocks
//! *agree* if they differ by at most 500 ms plus a suspicion timeout, which allows for the delay of heartbeats.
//!
//! # Choosing a timestamp
//!
//! The *cluster's time* is the primary's steady clock, with two upper limits:
//!
//! - A quorum must have reached that time, each on its wall clock or its steady clock, so that fewer replicas cannot advance
//!   it. The quorum is a majority, or a replication quorum if that is smaller and no more than a majority is heard.
//! - A majority of the wall clocks, or all that the primary hears, must have reached it, so that fast monotonic clocks cannot
//!   advance it.
//!
//! An entry gets the time of the primary's wall clock if that is within 500 ms of the cluster's time, and otherwise the
//! cluster's time. Its timestamp is never below the previous one.
//!
//! The *service time* since the last entry is measured with the primary's monotonic clock, or with the median of its peers'
//! steady clocks if that gives more, and omits outages. If log time would advance by over 25 ms more than the service time, or
//! by clearly more than the primary has run, the primary first appends a `TimeStep` entry, which tells every replica that this
//! is a jump. An idle primary puts a `TimeMark` entry before a step of the first kind, so that the service time still counts.
//! An operator's `reset-time` is such an entry too, and may move time back. The primary appends it only after a majority has
//! discarded its steady clocks, so that a later primary does not return to the old time.
//!
//! # Outages
//!
//! A primary is in an *outage* once it has committed nothing for 1 s while it lacked a quorum, was replaying its log or had an
//! uncommitted entry, or while it refused requests for lack of space, even if other entries commit meanwhile. The wait for a
//! commit is omitted beyond its first second, and the other times whole. Entries that are appended during an outage keep the
//! previous timestamp until that is 500 ms old, which limits the number of steps. On full disks, only a deletion gets a step,
//! and always has the current time. The plain log counts the time with full disks, so that its retention by age can free them.
//!
//! # Closing a period
//!
//! A time has *passed* once an entry with that timestamp or a later one has committed. `Client::confirm_time_passed` checks
//! that in the status of a replica that has committed the op of a preceding linearizable read, which excludes an earlier reset
//! of log time. If a primary that a quorum confirms has no such entry, it sends the command `MarkTime`, which every role may
//! use, and the primary appends a `TimeMark` entry. A client that cannot reach the primary sends the command to a backup, which
//! forwards it. These entries share the timers' limit of 100 a second, and are refused while the disks are full.

pub(super) mod clock;
pub(super) mod log_time;
mod service_time;
pub(super) mod steady_clock;
pub(super) mod timers;
