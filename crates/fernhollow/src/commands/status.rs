//! `fernhollow status`: asks every replica for its state, which needs no quorum, and explains it.

use std::io::Write;
use std::time::Duration;

use anyhow::ensure;
use serde::Serialize;
use vsrlog::{
    Client, ClientError, Config, ReplicaId, ReplicaStatus, Role, TransferProgress, WaitReason,
};

use super::{ConfigArguments, create_connector, format_table, run_async};

const NO_ANSWER: &str = "no answer";

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    config: ConfigArguments,
    /// Print a JSON object instead of a table.
    #[arg(long)]
    json: bool,
    /// How long to wait for the replicas' answers.
    #[arg(long, value_name = "MS", default_value_t = 2_000, value_parser = clap::value_parser!(u32).range(1..))]
    timeout_ms: u32,
}

pub(crate) fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    crate::install_logger("off");
    let config = arguments.config.load_config()?;
    let connector = create_connector(&config, Duration::from_millis(arguments.timeout_ms.into()))?;
    let status = run_async(async {
        let client = connector.connect_in_background()?;
        let status = ClusterStatus::fetch_statuses(&client, &config).await;
        client.close().await;
        Ok(status)
    })?;
    let report = if arguments.json {
        serde_json::to_string_pretty(&status)? + "\n"
    } else {
        status.format_report()
    };
    std::io::stdout().write_all(report.as_bytes())?;
    ensure!(status.is_serving, status.explanation);
    Ok(())
}

#[derive(Serialize)]
pub(super) struct ClusterStatus {
    cluster_id: String,
    is_serving: bool,
    explanation: String,
    replicas: Vec<ReplicaReport>,
}

/// Exactly one of `status` and `error` is present.
#[derive(Serialize)]
struct ReplicaReport {
    id: ReplicaId,
    address: String,
    zone: u8,
    status: Option<ReplicaStatus>,
    error: Option<String>,
}

impl ClusterStatus {
    pub(super) async fn fetch_statuses(client: &Client, config: &Config) -> Self {
        // Each call starts here, so their timeouts run concurrently.
        let calls: Vec<_> =
            config.iter_replica_ids().map(|id| (id, client.get_status(id))).collect();
        let mut replicas = Vec::new();
        let mut incompatibility = None;
        for ((id, call), replica) in calls.into_iter().zip(&config.replicas) {
            let result = call.await.map_err(|error| match error {
                ClientError::Call(_) | ClientError::Unreachable { .. } => NO_ANSWER.to_owned(),
                error => incompatibility.insert(error.to_string()).clone(),
            });
            let (address, zone, error) =
                (replica.address.clone(), replica.zone, result.clone().err());
            replicas.push(ReplicaReport { id, address, zone, status: result.ok(), error });
        }
        let statuses: Vec<_> =
            replicas.iter().filter_map(|replica| replica.status.as_ref()).collect();
        let (is_serving, explanation) = match incompatibility {
            Some(message) if statuses.is_empty() => (false, message),
            _ => explain_statuses(&statuses, replicas.len()),
        };
        Self { cluster_id: config.cluster_id.to_string(), is_serving, explanation, replicas }
    }

    pub(super) fn get_explanation(&self) -> &str {
        &self.explanation
    }

    /// Returns whether the cluster serves and every replica takes part.
    pub(super) fn is_fully_serving(&self) -> bool {
        let is_ready = |status: &ReplicaStatus| status.wait_reason.is_none();
        self.is_serving
            && self.replicas.iter().all(|replica| replica.status.as_ref().is_some_and(is_ready))
    }

    /// Formats the table, and the explanation unless the caller reports it as an error.
    pub(super) fn format_report(&self) -> String {
        let header =
            "REPLICA ADDRESS ZONE ROLE STANDING VIEW HEAD COMMIT APPLIED CHECKPOINT".split(' ');
        let mut rows = vec![header.map(str::to_owned).collect()];
        let mut notes = String::new();
        for ReplicaReport { id, address, zone, status, error } in &self.replicas {
            let mut row = vec![id.to_string(), address.clone(), zone.to_string()];
            match status {
                Some(status) => row.extend([
                    format!("{:?}", status.role).to_lowercase(),
                    format!("{:?}", status.standing).to_lowercase(),
                    status.view.to_string(),
                    status.head.op.to_string(),
                    status.commit.to_string(),
                    status.applied_op.to_string(),
                    status.checkpoint.head.op.to_string(),
                ]),
                None => row.push("unreachable".to_owned()),
            }
            rows.push(row);
            let wait_reason = status.as_ref().and_then(|status| status.wait_reason);
            let note = wait_reason.map(|reason| reason.to_string()).or(error.clone());
            if let Some(note) =
                note.filter(|note| note != NO_ANSWER && !self.explanation.ends_with(note))
            {
                notes += &format!("replica {id}: {note}\n");
            }
            for note in status.iter().flat_map(list_checkpoint_notes) {
                notes += &format!("replica {id}: {note}\n");
            }
        }
        if self.is_serving {
            notes += &format!("{}\n", self.explanation);
        }
        format_table(&rows) + &notes
    }
}

/// Describes a replica's state transfer, its problems with checkpoints, and any divergence.
fn list_checkpoint_notes(status: &ReplicaStatus) -> impl Iterator<Item = String> {
    let damaged_chunk_count = status.damaged_chunk_count;
    let notes = [
        status.transfer.map(|transfer| {
            let TransferProgress { op, total_bytes, remaining_bytes, remaining_ms, .. } = transfer;
            let progress = format_progress(total_bytes, remaining_bytes, remaining_ms);
            format!("fetching the checkpoint at op {op}: {progress}")
        }),
        (status.is_waiting_for_checkpoint)
            .then(|| "applying waits until the previous checkpoint is written".to_owned()),
        (damaged_chunk_count > 0)
            .then(|| format!("damaged chunks that await repair: {damaged_chunk_count}")),
        status.divergence.map(|divergence| format!("warning: {divergence}")),
    ];
    notes.into_iter().flatten()
}

fn format_progress(total_bytes: u64, remaining_bytes: u64, remaining_ms: Option<u64>) -> String {
    let stored_bytes = total_bytes.saturating_sub(remaining_bytes);
    let Some(percentage) = (stored_bytes * 100).checked_div(total_bytes) else {
        return "waiting for its manifest".to_owned();
    };
    let [stored_mib, total_mib] = [stored_bytes, total_bytes].map(|size| size as f64 / 1_048_576.0);
    let remaining_time = remaining_ms.map_or("remaining time unknown".to_owned(), |remaining_ms| {
        format!("about {} s remaining", remaining_ms.div_ceil(1_000))
    });
    format!("{stored_mib:.1} of {total_mib:.1} MiB ({percentage}%), {remaining_time}")
}

/// Returns whether the cluster can commit, and a sentence that says so or says what it waits for.
fn explain_statuses(statuses: &[&ReplicaStatus], replica_count: usize) -> (bool, String) {
    let primaries = statuses.iter().filter(|status| status.role == Role::Primary);
    let primary = primaries.max_by_key(|status| status.view);
    if let Some(primary) = primary
        // A primary repairs an old entry in the background.
        && matches!(primary.wait_reason, None | Some(WaitReason::DamagedEntry { .. }))
    {
        let is_ready = |status: &&&ReplicaStatus| status.wait_reason.is_none();
        let ready_count = statuses.iter().filter(is_ready).count();
        let explanation = format!(
            "the cluster is serving: replica {} is the primary of view {}, and {ready_count} of \
             {replica_count} replicas are ready",
            primary.id, primary.view
        );
        return (true, explanation);
    }
    // The reasons that an operator can act on come first.
    let rank_reason = |reason: &WaitReason| match reason {
        WaitReason::LogSpace | WaitReason::DamagedEntry { .. } => 0,
        WaitReason::VotesAfterRestart { .. } => 1,
        WaitReason::Votes { .. } | WaitReason::ReplicationQuorum { .. } => 2,
        _ => 3,
    };
    let reasons = statuses.iter().filter_map(|status| Some((status.id, status.wait_reason?)));
    let explanation =
        match (reasons.min_by_key(|(_, reason)| rank_reason(reason)), statuses.first()) {
            (Some((id, reason)), _) => {
                format!("the cluster is waiting; replica {id} reports: {reason}")
            }
            (None, Some(status)) => {
                format!(
                    "replica {}, the primary of view {}, does not answer",
                    status.primary, status.view
                )
            }
            (None, None) => "no replica answers; check that the cluster is running".to_owned(),
        };
    (false, explanation)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn transfer_progress_shows_size_and_remaining_time() {
        assert_eq!(format_progress(0, 100, None), "waiting for its manifest");
        assert_eq!(
            format_progress(8 << 20, 8 << 20, None),
            "0.0 of 8.0 MiB (0%), remaining time unknown"
        );
        assert_eq!(
            format_progress(8 << 20, 2 << 20, Some(2_100)),
            "6.0 of 8.0 MiB (75%), about 3 s remaining"
        );
    }
}
