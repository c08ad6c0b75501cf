//! The metrics that are fields of a replica's status or of its transport's statistics.

use std::fmt;
use std::time::{Duration, UNIX_EPOCH};

use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::TypedMetric;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::info::Info;

use vsrlog_transport::LinkLoss;

use crate::status::{LinkStatus, TransportStatistics};
use crate::{ReplicaStatus, Role, Standing};

fn encode_metric(
    encoder: &mut DescriptorEncoder<'_>,
    name: &str,
    help: &str,
    metric: impl EncodeMetric,
) -> fmt::Result {
    metric.encode(encoder.encode_descriptor(name, help, None, metric.metric_type())?)
}

/// Encodes one metric for each peer in `metrics`, with the label `peer`.
fn encode_peer_metrics<M: EncodeMetric + TypedMetric>(
    encoder: &mut DescriptorEncoder<'_>,
    name: &str,
    help: &str,
    metrics: impl IntoIterator<Item = (impl ToString, M)>,
) -> fmt::Result {
    let mut encoder = encoder.encode_descriptor(name, help, None, M::TYPE)?;
    metrics.into_iter().try_for_each(|(peer, metric)| {
        metric.encode(encoder.encode_family(&[("peer", peer.to_string())])?)
    })
}

pub(super) fn encode_status(
    encoder: &mut DescriptorEncoder<'_>,
    status: &ReplicaStatus,
    outvoted_peer_count: usize,
) -> fmt::Result {
    let labels = [
        ("replica", status.id.to_string()),
        ("zone", status.zone.to_string()),
        ("version", env!("CARGO_PKG_VERSION").to_owned()),
    ];
    encode_metric(
        encoder,
        "replica",
        "The replica's id, zone and vsrlog version",
        Info::new(labels),
    )?;
    let transfer_bytes = status.transfer.map_or(0, |transfer| transfer.remaining_bytes);
    let history = status.history.clone().unwrap_or_default();
    let disk = status.disk.unwrap_or_default();
    let memory = status.memory.unwrap_or_default();
    let (session_count, max_session_count) = status.sessions.unwrap_or_default();
    let far_region = status.membership.find_far_region();
    #[rustfmt::skip]
    let gauges: [(_, _, u64); _] = [
        ("ready", "Whether it is ready", status.is_ready().into()),
        ("primary", "Whether it is the primary", (status.role == Role::Primary).into()),
        ("serving", "Whether it is a primary that can commit requests", status.is_serving.into()),
        ("verified", "Whether it may acknowledge", (status.standing == Standing::Verified).into()),
        ("view", "Its view", status.view.0.into()),
        ("head_op", "The last op of its log", status.head.op.0),
        ("synced_op", "The highest synced op", status.synced_op.0),
        ("commit_op", "The highest op that it knows to be committed", status.commit.0),
        ("applied_op", "The highest applied op", status.applied_op.0),
        ("checkpoint_op", "The op of its latest checkpoint", status.checkpoint.head.op.0),
        ("trimmed_op", "The op after which its log starts", status.trimmed_op.0),
        ("members", "The voters and standbys of its membership", status.membership.get_members().len() as u64),
        ("far_region_standbys", "The standbys of the attached far region, or 0", far_region.map_or(0, |region| region.replicas.count_replicas() as u64)),
        ("far_region_lag_ops", "The committed ops that a failover might lose if it is the primary, or 0", status.far_lag_op_count.unwrap_or(0)),
        ("far_region_lag_limit_ops", "The most ops that a failover may lose, or 0", far_region.map_or(0, |region| region.max_lag_ops.min(i64::MAX as u64))),
        ("failovers", "The failovers to a far region before its epoch", status.membership.get_epoch().get_generation().into()),
        ("linked_replicas", "The peers with which it exchanges heartbeats", status.linked_replicas.len() as u64),
        ("degraded", "Whether it delays messages far more than its peers do, or lacks its cores", status.is_degraded.into()),
        ("damaged_ops", "The entries that await repair", status.damaged_op_count),
        ("damaged_chunks", "The chunks that await repair", status.damaged_chunk_count as u64),
        ("waiting_for_checkpoint", "Whether the next checkpoint waits for the previous one", status.is_waiting_for_checkpoint.into()),
        ("diverged", "Whether the replicas' results differ", status.divergence.is_some().into()),
        ("outvoted_peers", "The other members that last reported that a majority has other results", outvoted_peer_count as u64),
        ("state_refused", "Whether it refuses clients because of a divergence", status.is_state_refused.into()),
        ("transfer_remaining_bytes", "What its state transfer has yet to fetch", transfer_bytes),
        ("disk_bytes", "The size of the file system of its data directory", disk.total_bytes),
        ("disk_available_bytes", "The free space of that file system", disk.available_bytes),
        ("disk_log_bytes", "The size of the files of its write-ahead log", disk.log_bytes),
        ("disk_reserve_bytes", "The space that it has allocated for a way out of a full disk", disk.reserve_bytes),
        ("disk_remaining_bytes", "What can be added to the disk before it refuses requests", disk.remaining_bytes),
        ("state_memory_bytes", "The memory of its state machine's state", memory.state_bytes),
        ("state_memory_limit_bytes", "The size at which that state stops growing, or 0", memory.max_state_bytes),
        ("sessions", "The sessions of clients if it is the primary, or 0", session_count as u64),
        ("sessions_limit", "The most sessions if it is the primary, or 0", max_session_count as u64),
        ("history_bytes", "The size of the history", history.total_bytes),
        ("history_local_bytes", "The part of the history that is on its disk", history.local_bytes),
        ("history_missing_bytes", "The part of the history that it has yet to copy", history.missing_bytes),
        ("history_copies", "The replicas that lack no part of the history", history.copy_count as u64),
        ("history_damaged_segments", "The segments on its disk that await repair", history.damaged_segment_count as u64),
        ("history_lost_segments", "The segments of which no intact copy is left", history.lost_segment_count),
        ("archive_bytes", "The part of the history that is verified in the archive", history.archived_bytes.unwrap_or(0)),
        ("archive_damaged_objects", "The objects that it found missing or damaged", history.damaged_object_count as u64),
        ("archive_failing", "Whether its requests of some kind to the archive fail", history.archive_error.is_some().into()),
    ];
    for (name, help, value) in gauges {
        encode_metric(encoder, name, help, ConstGauge::new(value.cast_signed()))?;
    }
    let iter_round_trips = |select: fn(&LinkStatus) -> Duration| {
        status
            .links
            .iter()
            .map(move |link| (link.peer, ConstGauge::new(select(link).as_secs_f64())))
    };
    let (name, help) = ("link_min_round_trip_seconds", "The shortest recent round trip to a peer");
    encode_peer_metrics(encoder, name, help, iter_round_trips(|link| link.min_round_trip))?;
    let (name, help) = ("link_p90_round_trip_seconds", "The 90th percentile of those round trips");
    encode_peer_metrics(encoder, name, help, iter_round_trips(|link| link.p90_round_trip))?;
    let (name, help) =
        ("disk_time_until_full_seconds", "When its disk is full at the current rate");
    let time_s = disk.time_until_full_s.map_or(f64::INFINITY, |time_s| time_s as f64);
    encode_metric(encoder, name, help, ConstGauge::new(time_s))?;
    #[rustfmt::skip]
    let offsets_ms = [
        ("clock_offset_seconds", "How far its wall clock is ahead of the cluster's time", status.clock.offset_ms),
        ("pending_clock_jump_seconds", "The jump of the wall clocks that log time has not adopted", Some(status.clock.pending_jump_ms)),
        ("log_time_lead_seconds", "How far log time is ahead of the wall clocks", Some(status.clock.log_time_lead_ms)),
    ];
    for (name, help, offset_ms) in offsets_ms {
        let offset_s = offset_ms.map_or(f64::NAN, |offset_ms| offset_ms as f64 / 1e3);
        encode_metric(encoder, name, help, ConstGauge::new(offset_s))?;
    }
    if let Some(time) =
        status.certificate.and_then(|expiry| expiry.expiry_time.duration_since(UNIX_EPOCH).ok())
    {
        let (name, help) = ("certificate_expiry_time_seconds", "When its certificate expires");
        encode_metric(encoder, name, help, ConstGauge::new(time.as_secs().cast_signed()))?;
    }
    for (name, help, value) in [
        ("checkpoints", "The checkpoints that it has taken", status.checkpoint_count),
        ("state_transfers", "The checkpoints that it has begun to fetch", status.transfer_count),
        (
            "memory_refusals",
            "The requests that exceeded a memory limit since it became the primary",
            memory.refusal_count,
        ),
        ("repair_requests", "Its requests for ranges of the log", status.repair_request_count),
    ] {
        encode_metric(encoder, name, help, ConstCounter::new(value))?;
    }
    Ok(())
}

pub(super) fn encode_link_losses(
    encoder: &mut DescriptorEncoder<'_>,
    losses: &[(u64, LinkLoss)],
) -> fmt::Result {
    let iter_counts = |select: fn(&LinkLoss) -> u64| {
        losses.iter().map(move |(peer, loss)| (peer, ConstCounter::new(select(loss))))
    };
    let (name, help) =
        ("link_lost_packets", "The packets that it sent to a peer and that were lost");
    encode_peer_metrics(encoder, name, help, iter_counts(|loss| loss.lost_packet_count))?;
    let (name, help) =
        ("link_restored_packets", "The packets from a peer that error correction restored");
    encode_peer_metrics(encoder, name, help, iter_counts(|loss| loss.restored_packet_count))
}

pub(super) fn encode_transport(
    encoder: &mut DescriptorEncoder<'_>,
    totals: &TransportStatistics,
) -> fmt::Result {
    #[rustfmt::skip]
    let counters = [
        ("rejected_messages", "The damaged, truncated or forbidden messages that it received", totals.rejected_message_count),
        ("dropped_messages", "The messages that it dropped for a full queue or an absent peer", totals.dropped_message_count),
        ("established_connections", "The connections that it has established", totals.established_connection_count),
        ("refused_connections", "The connections refused for a certificate, id, version or limit", totals.refused_connection_count),
        ("slow_clients", "The clients that it disconnected for not reading", totals.slow_client_count),
        ("lost_packets", "The packets that it sent and that were lost", totals.lost_packet_count),
        ("mtu_fallbacks", "The falls to the minimum packet size", totals.mtu_fallback_count),
    ];
    for (name, help, value) in counters {
        encode_metric(encoder, name, help, ConstCounter::new(value))?;
    }
    Ok(())
}
