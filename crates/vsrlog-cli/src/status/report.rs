//! The statuses of all replicas, as a table or as JSON, with an explanation in words.

use std::collections::BTreeMap;
use std::time::SystemTime;

use serde::Serialize;
use vsrlog::operator::MemberRole;
use vsrlog::status::{TransferProgress, WaitReason};
use vsrlog::{Client, ClientError, Config, OpNumber, ReplicaId, ReplicaStatus, Role};

use super::log_time::find_log_time_error;
use super::queries::query_members;
use super::redundancy::count_stoppable_voters;
use super::{disk, far_region, history, memory};
use crate::output::{create_header, format_list, format_mib, format_table, format_time};

const NO_RESPONSE: &str = "no answer";

#[derive(Serialize)]
pub(crate) struct ClusterStatus {
    cluster_id: String,
    pub(crate) is_serving: bool,
    pub(crate) explanation: String,
    /// Why the timestamps of the primary are wrong. A serving cluster is then not healthy.
    pub(crate) log_time_error: Option<String>,
    /// Why requests that enlarge the state are refused. A serving cluster is then not healthy either.
    memory_error: Option<String>,
    /// How many more voters can be stopped, whichever they are, without stopping the cluster.
    stoppable_voter_count: usize,
    /// The highest op that any replica knows to be committed.
    pub(crate) commit: OpNumber,
    pub(crate) replicas: Vec<ReplicaReport>,
}

/// Either `status` and `lag_op_count` or `error` are present.
#[derive(Serialize)]
pub(crate) struct ReplicaReport {
    pub(crate) id: ReplicaId,
    pub(crate) address: String,
    zone: u8,
    /// Absent if no replica reports a membership.
    member_role: Option<MemberRole>,
    pub(crate) is_ready: bool,
    pub(crate) status: Option<ReplicaStatus>,
    /// The number of committed ops that the replica has not applied.
    lag_op_count: Option<u64>,
    pub(crate) error: Option<String>,
}

impl ClusterStatus {
    pub(crate) async fn fetch_statuses(client: &Client, config: &Config) -> Self {
        let (membership, results) = query_members(client, config).await;
        let describe_error = |error| match error {
            ClientError::Call(_) | ClientError::Unreachable { .. } => NO_RESPONSE.to_owned(),
            error => error.to_string(),
        };
        let results: BTreeMap<_, _> =
            results.into_iter().map(|(id, result)| (id, result.map_err(describe_error))).collect();
        let statuses: Vec<_> = results.values().flatten().collect();
        let commit = statuses.iter().map(|status| status.commit).max().unwrap_or_default();
        let incompatibility =
            results.values().find_map(|result| result.as_ref().err().filter(|e| *e != NO_RESPONSE));
        let (is_serving, explanation) = match incompatibility {
            Some(message) if statuses.is_empty() => (false, message.clone()),
            _ => explain_statuses(&statuses, results.len()),
        };
        let log_time_error = find_primary(&statuses)
            .and_then(|status| find_log_time_error(&status.clock, SystemTime::now()));
        let memory_error = memory::find_error(&statuses);
        let ready = statuses.iter().filter(|status| is_serving && status.is_ready());
        let ready: Vec<_> = ready.map(|status| (status.id, &status.linked_replicas[..])).collect();
        let stoppable_voter_count =
            membership.as_ref().map_or(0, |membership| count_stoppable_voters(membership, &ready));
        let stoppable_voter_count = history::count_spare_copies(&statuses)
            .map_or(stoppable_voter_count, |count| count.min(stoppable_voter_count));
        // The answer of a distant replica is later, and has ops that the others have applied too by then.
        let primary = find_primary(&statuses).filter(|_| is_serving);
        let reference_op = primary.map_or(commit, |status| status.commit);
        let replicas = results.into_iter().map(|(id, result)| {
            let member = membership.as_ref().and_then(|membership| membership.find_member(id));
            let configured = config.replicas.get(id.to_index()).cloned().unwrap_or_default();
            ReplicaReport {
                id,
                address: member
                    .and_then(|member| member.address.clone())
                    .unwrap_or(configured.address),
                zone: member.map_or(configured.zone, |member| member.zone),
                member_role: member.map(|member| member.role),
                is_ready: result.as_ref().is_ok_and(ReplicaStatus::is_ready),
                lag_op_count: result
                    .as_ref()
                    .ok()
                    .map(|status| reference_op.count_since(status.applied_op)),
                error: result.as_ref().err().cloned(),
                status: result.ok(),
            }
        });
        let cluster_id = config.cluster_id.to_string();
        Self {
            cluster_id,
            is_serving,
            explanation,
            log_time_error,
            memory_error,
            stoppable_voter_count,
            commit,
            replicas: replicas.collect(),
        }
    }

    /// Returns why the cluster is not healthy.
    pub(crate) fn find_error(&self) -> Option<&String> {
        let error = self.log_time_error.as_ref().or(self.memory_error.as_ref());
        if self.is_serving { error } else { Some(&self.explanation) }
    }

    /// Returns a table, or a JSON object if `is_json`. The table omits what [`Self::find_error`] returns.
    pub(crate) fn format_report(&self, is_json: bool) -> serde_json::Result<String> {
        Ok(match (is_json, self.find_error().is_none()) {
            (true, _) => serde_json::to_string_pretty(self)? + "\n",
            (false, true) => format!("{}{}\n", self.format_replicas(), self.explanation),
            (false, false) => self.format_replicas(),
        })
    }

    pub(crate) fn iter_statuses(&self) -> impl Iterator<Item = &ReplicaStatus> {
        self.replicas.iter().filter_map(|replica| replica.status.as_ref())
    }

    /// Formats the table, the notes on single replicas and the redundancy, without the explanation.
    pub(crate) fn format_replicas(&self) -> String {
        let header = "REPLICA ADDRESS ZONE ROLE STANDING VIEW OP COMMIT LAG LINKS CHECKPOINT";
        let mut rows = vec![create_header(header)];
        let mut notes = String::new();
        for replica @ ReplicaReport { id, address, zone, .. } in &self.replicas {
            let mut row = vec![id.to_string(), address.clone(), zone.to_string()];
            match replica.status.as_ref().zip(replica.lag_op_count) {
                Some((status, lag_op_count)) => row.extend([
                    match replica.member_role.filter(|&role| role != MemberRole::Voter) {
                        Some(role) => format!("{role:?}").to_lowercase(),
                        None => format!("{:?}", status.role).to_lowercase(),
                    },
                    format!("{:?}", status.standing).to_lowercase(),
                    status.view.to_string(),
                    status.head.op.to_string(),
                    status.commit.to_string(),
                    lag_op_count.to_string(),
                    format!("{}/{}", status.linked_replicas.len(), self.replicas.len() - 1),
                    status.checkpoint.head.op.to_string(),
                ]),
                None => row.push("unreachable".to_owned()),
            }
            rows.push(row);
            for note in self.list_notes(replica) {
                notes += &format!("replica {id}: {note}\n");
            }
        }
        notes +=
            &history::format_summary(&Vec::from_iter(self.iter_statuses()), self.replicas.len());
        notes += &far_region::format_summary(self.iter_statuses());
        notes += &self.format_libraries();
        notes += &disk::format_summary(self.iter_statuses());
        notes += &memory::format_summary(self.iter_statuses());
        if self.is_serving {
            notes += &match self.stoppable_voter_count {
                0 => "no further voter can be stopped safely\n".to_owned(),
                1 => "1 more voter can be stopped safely\n".to_owned(),
                count => format!("{count} more voters can be stopped safely\n"),
            };
        }
        format_table(&rows) + &notes
    }

    /// Formats one line for each release that the replicas run.
    fn format_libraries(&self) -> String {
        let mut groups = BTreeMap::<String, Vec<ReplicaId>>::new();
        for status in self.iter_statuses() {
            if let Some(library) = &status.library {
                groups.entry(library.to_string()).or_default().push(status.id);
            }
        }
        let format_line = |(library, ids): (&String, &Vec<_>)| match groups.len() {
            1 => format!("release {library}\n"),
            _ => format!("release {library} on these replicas: {}\n", format_list(ids)),
        };
        groups.iter().map(format_line).collect()
    }

    /// Lists what the table and the explanation do not say about `replica`.
    fn list_notes(&self, replica: &ReplicaReport) -> Vec<String> {
        let mut notes = Vec::from_iter(replica.error.clone().filter(|error| error != NO_RESPONSE));
        if replica.member_role == Some(MemberRole::Demoted) && replica.status.is_none() {
            notes
                .push("demoted for being unreachable; it votes again once it is stable".to_owned());
        }
        if let Some(status) = &replica.status {
            let (active, supported) = (status.membership.get_version(), status.supported_version);
            if supported > active {
                notes.push(format!("has state machine version {supported}; {active} is active"));
            }
            notes.extend(status.wait_reason.map(|reason| format!("not ready: {reason}")));
            let mut unlinked: Vec<_> = self.iter_statuses().map(|peer| peer.id).collect();
            unlinked.retain(|peer| *peer != status.id && !status.linked_replicas.contains(peer));
            if !unlinked.is_empty() {
                notes.push(format!("no link to these running replicas: {}", format_list(unlinked)));
            }
            notes.extend(list_storage_notes(status));
            notes.extend(status.history.iter().flat_map(history::list_notes));
            notes.extend(status.disk.and_then(disk::find_warning));
            notes.extend(status.memory.and_then(memory::find_warning));
            notes.extend(status.clock.find_warning().map(|warning| format!("warning: {warning}")));
            if let Some(expiry) = status.certificate
                && SystemTime::now() >= expiry.warning_time
            {
                let expiry_time = format_time(expiry.expiry_time);
                notes.push(format!("warning: its certificate expires at {expiry_time}; renew it"));
            }
        }
        notes
    }
}

/// Describes a replica's state transfer, its damaged data, and any divergence.
pub(crate) fn list_storage_notes(status: &ReplicaStatus) -> impl Iterator<Item = String> {
    let ReplicaStatus { damaged_op_count, damaged_chunk_count, .. } = *status;
    let notes = [
        status.transfer.map(|transfer| {
            let TransferProgress { op, total_bytes, remaining_bytes, remaining_ms, .. } = transfer;
            let progress = format_progress(total_bytes, remaining_bytes, remaining_ms);
            format!("fetching the checkpoint at op {op}: {progress}")
        }),
        (status.is_waiting_for_checkpoint)
            .then(|| "the next checkpoint waits until the previous one is written".to_owned()),
        (damaged_op_count > 0)
            .then(|| format!("damaged ops that await repair: {damaged_op_count}")),
        status.damaged_preserved_op.map(|op| {
            format!("op {op} awaits an import and is damaged here; `verify` lists all such ops")
        }),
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
    let [stored, total] = [stored_bytes, total_bytes].map(format_mib);
    let remaining_time = remaining_ms.map_or("remaining time unknown".to_owned(), |remaining_ms| {
        format!("about {} s remaining", remaining_ms.div_ceil(1_000))
    });
    format!("{stored} of {total} ({percentage}%), {remaining_time}")
}

fn find_primary<'a>(statuses: &[&'a ReplicaStatus]) -> Option<&'a ReplicaStatus> {
    let primaries = statuses.iter().filter(|status| status.role == Role::Primary);
    primaries.max_by_key(|status| status.view).copied()
}

/// Returns whether the cluster can commit, and a sentence that says so or says what it waits for.
fn explain_statuses(statuses: &[&ReplicaStatus], replica_count: usize) -> (bool, String) {
    if let Some(primary) = find_primary(statuses).filter(|status| status.is_serving) {
        let ready_count = statuses.iter().filter(|status| status.is_ready()).count();
        let explanation = format!(
            "the cluster is serving: replica {} is the primary of view {}, and {ready_count} of \
             {replica_count} replicas are ready",
            primary.id, primary.view
        );
        return (true, explanation);
    }
    // The reasons that an operator can act on come first.
    let rank_reason = |reason: &WaitReason| match reason {
        WaitReason::LogSpace
        | WaitReason::DiskFull
        | WaitReason::DamagedEntry { .. }
        | WaitReason::DiskStalled => 0,
        WaitReason::VotesAfterRestart { .. } => 1,
        WaitReason::Votes { .. } | WaitReason::ReplicationQuorum { .. } => 2,
        WaitReason::PrimaryNotServing { .. } | WaitReason::Behind { .. } => 4,
        _ => 3,
    };
    let reasons = statuses.iter().filter_map(|status| Some((status.id, status.wait_reason?)));
    let explanation =
        match (reasons.min_by_key(|(_, reason)| rank_reason(reason)), statuses.first()) {
            (Some((id, reason)), _) => {
                format!("the cluster is not committing; replica {id} reports: {reason}")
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
            "0.0 MiB of 8.0 MiB (0%), remaining time unknown"
        );
        assert_eq!(
            format_progress(8 << 20, 2 << 20, Some(2_100)),
            "6.0 MiB of 8.0 MiB (75%), about 3 s remaining"
        );
    }
}
