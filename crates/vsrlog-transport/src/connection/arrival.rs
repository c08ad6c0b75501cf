//! Tells a client that data arrives which completes no message, because a message is large or a packet is lost.

use std::time::{Duration, Instant};

/// Below a client's default retry timeout.
const REPORT_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct ArrivalMonitor {
    /// The last value of quinn's counter.
    stream_frame_count: u64,
    /// The first arrival after the last message, or the last report.
    period_start_time: Option<Instant>,
}

impl ArrivalMonitor {
    /// Records a turn of the receiver, and returns whether a report is due.
    pub(super) fn record_turn(
        &mut self,
        now: Instant,
        stream_frame_count: u64,
        has_message: bool,
    ) -> bool {
        let previous_count = std::mem::replace(&mut self.stream_frame_count, stream_frame_count);
        if has_message {
            self.period_start_time = None;
        }
        let is_due = !has_message
            && stream_frame_count > previous_count
            && now >= *self.period_start_time.get_or_insert(now) + REPORT_INTERVAL;
        if is_due {
            self.period_start_time = Some(now);
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_lasting_arrivals_without_a_message_are_reported() {
        let (mut monitor, mut now) = (ArrivalMonitor::default(), Instant::now());
        let turns = [(1, false), (2, false), (2, false), (3, false), (4, true), (5, false)];
        let reports = turns.map(|(stream_frame_count, has_message)| {
            now += REPORT_INTERVAL;
            monitor.record_turn(now, stream_frame_count, has_message)
        });
        assert_eq!(reports, [false, true, false, true, false, false]);
    }
}
