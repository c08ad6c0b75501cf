//! Continues a run after its schedule until conditions hold. How many checkpoints or op numbers fit
//! into `duration_s` depends on the machine, so a test that needs one waits for it here.
//!
//! The requests are closed-loop. They are verified like all others, and count in no metric.

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, ensure};

use crate::driver::Driver;
use crate::load::{BatchDescription, RecordedClient, Workload, submit_batches};
use crate::monitor::Monitor;

const BATCHES_PER_ROUND: usize = 32;
const TRANSFERS_PER_BATCH: u32 = 4;
const ROUND_INTERVAL: Duration = Duration::from_millis(20);
const EXTENSION_TIMEOUT: Duration = Duration::from_secs(600);

/// Submits transfers through `client` until `find_unmet_condition` returns `None`.
pub(super) async fn extend_load<D: Driver>(
    client: &RecordedClient<D>,
    workload: &Workload,
    monitor: &Monitor,
    find_unmet_condition: impl Fn() -> Option<&'static str>,
) -> anyhow::Result<()> {
    let start = Instant::now();
    while let Some(condition) = find_unmet_condition() {
        ensure!(
            start.elapsed() < EXTENSION_TIMEOUT,
            "timed out after extending the load by {EXTENSION_TIMEOUT:?} for {condition}:\n{}",
            monitor.format_statuses()
        );
        let id_time_ms = SystemTime::now().duration_since(UNIX_EPOCH)?.as_millis() as u64;
        let batches = (0..BATCHES_PER_ROUND).map(|_| BatchDescription::Transfers {
            seed: rand::random(),
            id_time_ms,
            count: TRANSFERS_PER_BATCH,
            is_altered: false,
        });
        let result = submit_batches(client, workload, batches).await;
        result.with_context(|| format!("a request failed during the wait for {condition}"))?;
        tokio::time::sleep(ROUND_INTERVAL).await;
    }
    Ok(())
}
