//! What the emulator did, separated into what the rules asked for and the emulator's own errors.
//! A benchmark measures the system under test only while lateness is small against its latencies
//! and [`PacketCounters::count_unintended_drops`] is zero.

use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

macro_rules! define_packet_counters {
    ($($(#[$attribute:meta])* $name:ident,)*) => {
        /// Event counts, summed over all links. A packet is one UDP datagram, not a GSO batch.
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
        pub struct PacketCounters {
            $($(#[$attribute])* pub $name: u64,)*
        }

        impl PacketCounters {
            fn add_counters(&mut self, other: &Self) {
                $(self.$name += other.$name;)*
            }
        }
    };
}

define_packet_counters! {
    /// Packets read from senders.
    received,
    /// The payload bytes of the received packets.
    received_bytes,
    /// Packets sent on, whether or not the receiver was running.
    delivered,
    /// The payload bytes of the delivered packets.
    delivered_bytes,
    /// Delivered packets of at least 1,200 bytes. Their mean size is near the senders' packet size.
    delivered_large,
    /// The payload bytes of those packets.
    delivered_large_bytes,
    /// Packets dropped by a cut.
    dropped_by_cut,
    /// Packets dropped by random or bursty loss.
    dropped_by_loss,
    /// Packets dropped for exceeding the MTU.
    dropped_by_mtu,
    /// Packets dropped by the full queue of a bandwidth limit.
    dropped_by_bandwidth,
    /// The payload bytes of those packets.
    dropped_by_bandwidth_bytes,
    /// Packets that were copied.
    duplicated,
    /// Packets that were delayed to reorder them.
    reordered,
    /// Packets that were truncated or had a bit flipped.
    corrupted,
    /// Unintended: datagrams or GSO batches that overflowed a receive buffer of the emulator.
    dropped_by_kernel,
    /// Unintended: packets that exceeded `max_queued_bytes_per_thread`.
    dropped_by_memory_limit,
    /// Unintended: packets whose flow was closed or could not be opened, or whose send failed.
    dropped_by_socket_error,
    /// Upstream sockets opened.
    flows_opened,
    /// Flows closed after `flow_idle_timeout`.
    flows_expired,
    /// Flows closed to stay within `max_flow_count`.
    flows_evicted,
}

impl PacketCounters {
    /// Returns the number of drops that no rule asked for.
    pub fn count_unintended_drops(&self) -> u64 {
        self.dropped_by_kernel + self.dropped_by_memory_limit + self.dropped_by_socket_error
    }
}

/// The emulator's activity during one interval.
///
/// The lateness of a packet is the time from when the rules made it due until the emulator began
/// to send it. It includes the time that the packet waited in the emulator's receive buffer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Counters {
    /// Event counts.
    pub packets: PacketCounters,
    /// The median lateness in microseconds.
    pub lateness_p50_us: u64,
    /// The 99th percentile of lateness in microseconds.
    pub lateness_p99_us: u64,
    /// The 99.9th percentile of lateness in microseconds.
    pub lateness_p999_us: u64,
    /// The highest lateness in microseconds.
    pub lateness_max_us: u64,
    /// The processor time of all relay threads, in cores.
    pub used_cores: f64,
    /// The processor time of the busiest relay thread, in cores. At 1 the emulator is saturated.
    pub busiest_thread_cores: f64,
}

/// One thread's activity during one interval.
pub(super) struct WorkerCounters {
    pub(super) packets: PacketCounters,
    pub(super) lateness_us: Histogram<u64>,
    pub(super) processor_time: Duration,
}

impl Default for WorkerCounters {
    fn default() -> Self {
        let lateness_us = Histogram::new_with_max(u32::MAX.into(), 2).expect("valid bounds");
        Self { packets: PacketCounters::default(), lateness_us, processor_time: Duration::ZERO }
    }
}

impl Counters {
    pub(super) fn merge_workers(workers: &[WorkerCounters], interval: Duration) -> Self {
        let mut total = WorkerCounters::default();
        let mut busiest_time = Duration::ZERO;
        for worker in workers {
            total.packets.add_counters(&worker.packets);
            total.lateness_us += &worker.lateness_us;
            total.processor_time += worker.processor_time;
            busiest_time = busiest_time.max(worker.processor_time);
        }
        let interval = interval.max(Duration::from_nanos(1));
        Self {
            packets: total.packets,
            lateness_p50_us: total.lateness_us.value_at_quantile(0.5),
            lateness_p99_us: total.lateness_us.value_at_quantile(0.99),
            lateness_p999_us: total.lateness_us.value_at_quantile(0.999),
            lateness_max_us: total.lateness_us.max(),
            used_cores: total.processor_time.div_duration_f64(interval),
            busiest_thread_cores: busiest_time.div_duration_f64(interval),
        }
    }
}
