//! Whether the timestamps of a cluster that commits are usable.

use std::time::{SystemTime, UNIX_EPOCH};

use vsrlog::status::{ClockStatus, ClockWarning};

/// The ledger refuses the ids of a client whose clock is further ahead of log time.
const MAX_OFFSET_MS: u64 = 60_000;

/// Explains why the log time of a primary with `clock` is wrong. The replicas cannot tell if all their
/// clocks are wrong, or whether a pending jump is right, so it is also compared with `local_time`.
pub(super) fn find_log_time_error(clock: &ClockStatus, local_time: SystemTime) -> Option<String> {
    if let Some(warning @ ClockWarning::LogTimeAhead { .. }) = clock.find_warning() {
        return Some(format!("the cluster commits, but {warning}"));
    }
    let local_ms = local_time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
    let log_time_ms =
        clock.log_time_ms.filter(|log_time_ms| log_time_ms.abs_diff(local_ms) > MAX_OFFSET_MS)?;
    Some(format!(
        "the cluster commits, but log time differs from this machine's clock by {:+.1} s: correct the \
         clocks that are wrong, and run `reset-time` if the difference remains",
        (log_time_ms as f64 - local_ms as f64) / 1e3
    ))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn log_time_may_differ_from_the_local_clock_by_one_minute() {
        let mut clock = ClockStatus::default();
        clock.log_time_ms = Some(100_000);
        for (local_s, expected) in
            [(39, Some("+61.0 s")), (40, None), (160, None), (161, Some("-61.0 s"))]
        {
            let error = find_log_time_error(&clock, UNIX_EPOCH + Duration::from_secs(local_s));
            assert_eq!(error.is_some(), expected.is_some(), "{error:?}");
            assert!(error.zip(expected).is_none_or(|(error, expected)| error.contains(expected)));
        }
    }
}
