//! Polls the status of every replica over the clients' own network path, so that a replica that the
//! clients cannot reach does not count towards a quorum.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use tokio::task::JoinSet;
use vsrlog::operator::MemberRole;
use vsrlog::{Client, ReplicaId, ReplicaStatus, Standing};

use super::{Recorder, join_tasks, sleep_ms};
use crate::evidence::record_event;
use crate::history::{Event, ReplicaReport};

const SAMPLE_INTERVAL_MS: u64 = 100;
const STATUS_TIMEOUT: Duration = Duration::from_millis(400);
/// After this long without a reply, the log of events gets every status.
const STALL_DURATION: Duration = Duration::from_millis(300);

type LatestReports = Arc<Mutex<BTreeMap<ReplicaId, Option<ReplicaReport>>>>;

pub(super) async fn run_monitor(recorder: Arc<Recorder>) -> Result<()> {
    let client = recorder.create_client()?.get_log_client().with_timeout(STATUS_TIMEOUT);
    let latest_reports = LatestReports::default();
    let mut tasks = JoinSet::new();
    for &replica in &recorder.replicas {
        tasks.spawn(poll_replica(
            recorder.clone(),
            client.clone(),
            replica,
            latest_reports.clone(),
        ));
    }
    while recorder.is_loading() {
        let reports = latest_reports.lock().unwrap().values().flatten().cloned().collect();
        recorder.run.send_event(Event::Sample { time: recorder.get_time(), reports }).await;
        sleep_ms(SAMPLE_INTERVAL_MS).await;
    }
    join_tasks(tasks).await
}

async fn poll_replica(
    recorder: Arc<Recorder>,
    client: Client,
    replica: ReplicaId,
    latest_reports: LatestReports,
) -> Result<()> {
    let mut previous_status: Option<ReplicaStatus> = None;
    let mut previous_description = String::new();
    while recorder.is_loading() {
        let status = client.get_status(replica).await.ok();
        latest_reports.lock().unwrap().insert(replica, status.as_ref().map(create_report));
        let description = status.as_ref().map_or("no answer".to_owned(), describe_status);
        let reply_time = Duration::from_millis(recorder.reply_time_ms.load(Ordering::Relaxed));
        let is_stalled = status.is_some() && recorder.get_time() > reply_time + STALL_DURATION;
        let is_changed = description != previous_description;
        if is_changed || is_stalled {
            let ops = status.as_ref().map_or(String::new(), |status| {
                format!(
                    "; head {}, commit {}, applied {}",
                    status.head.op, status.commit, status.applied_op
                )
            });
            let message = format_args!("replica {}: {description}{ops}", replica.0);
            record_event(message, is_changed && recorder.options.verbose);
        }
        previous_description = description;
        if let Some(status) = status {
            if let Some(previous) = &previous_status {
                count_changes(&recorder, previous, &status);
            }
            previous_status = Some(status);
        }
        sleep_ms(SAMPLE_INTERVAL_MS).await;
    }
    Ok(())
}

/// Counts what shows that the faults had an effect, also if they come from outside.
fn count_changes(recorder: &Recorder, previous: &ReplicaStatus, status: &ReplicaStatus) {
    let changes = [
        ("restarts", status.boot_id != previous.boot_id),
        ("state transfers", status.transfer.is_some() && previous.transfer.is_none()),
        (
            "empty replicas",
            status.standing == Standing::Empty && previous.standing != Standing::Empty,
        ),
        ("damaged replicas", has_damage(status) && !has_damage(previous)),
        (
            "epochs, summed over the replicas",
            status.membership.get_epoch() != previous.membership.get_epoch(),
        ),
        ("new primaries", status.role == vsrlog::Role::Primary && previous.role != status.role),
    ];
    for (name, _) in changes.iter().filter(|(_, has_changed)| *has_changed) {
        recorder.run.count_occurrence(format!("observed {name}"));
    }
}

fn has_damage(status: &ReplicaStatus) -> bool {
    status.damaged_op_count > 0 || status.damaged_chunk_count > 0
}

fn describe_status(status: &ReplicaStatus) -> String {
    let wait_reason = format!("{:?}", status.wait_reason);
    format!(
        "{:?} {:?} in view {} of epoch {}, fetching {}, damaged {}, linked to {:?}, waiting for {}",
        status.standing,
        status.role,
        status.view,
        status.membership.get_epoch(),
        status.transfer.is_some(),
        has_damage(status),
        status.linked_replicas.iter().map(|id| id.0).collect::<Vec<_>>(),
        // The fields of a reason change with every sample.
        wait_reason.trim_start_matches("Some(").split([' ', '(', ')']).next().unwrap_or_default(),
    )
}

fn create_report(status: &ReplicaStatus) -> ReplicaReport {
    let voters = status.membership.iter_replicas().filter(|id| status.membership.is_voter(*id));
    ReplicaReport {
        replica: status.id.0,
        standing: status.standing,
        is_fetching_checkpoint: status.transfer.is_some(),
        has_divergence: status.divergence.is_some(),
        voters: voters.map(|id| id.0).collect(),
        demoted: (status.membership.iter_replicas())
            .filter_map(|id| status.membership.is_demoted(id).then_some(id.0))
            .collect(),
        linked_replicas: status.linked_replicas.iter().map(|id| id.0).collect(),
    }
}

/// Waits until every member is verified, has repaired the damage that it knows of and is no longer
/// demoted automatically, and returns the members.
pub(super) async fn wait_for_recovery(
    recorder: &Recorder,
    client: &Client,
) -> Result<Vec<ReplicaId>> {
    let attempt = || async {
        let membership = client.get_membership().await.ok()?;
        for member in membership.iter_replicas() {
            client.get_status(member).await.ok().filter(|status| {
                status.standing == Standing::Verified
                    && !has_damage(status)
                    && membership
                        .find_member(member)
                        .is_some_and(|member| member.role != MemberRole::Demoted)
                    && status.membership.get_epoch() == membership.get_epoch()
            })?;
        }
        Some(membership.iter_replicas().collect())
    };
    recorder.retry_until("every member is verified, undamaged and promoted", attempt).await
}
