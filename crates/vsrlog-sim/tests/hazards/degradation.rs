//! Replicas whose links or processes delay messages without failing.

use std::time::Duration;

use vsrlog_core::TraceEvent;
use vsrlog_format::message::ViewChangeReason;
use vsrlog_format::quorum::MAX_REPLICA_COUNT;
use vsrlog_format::types::ReplicaId;
use vsrlog_sim::{
    A, Bottleneck, C, CallOptions, ClientId, ClientLocation, Cluster, ClusterOptions, E, F,
};

use crate::script::*;

const DELAY: Duration = Duration::from_millis(10);

/// Returns a cluster whose zones are 2 ms apart, and a client whose entry point is C.
fn start_in_zones() -> (Cluster, ClientId) {
    let mut options = ClusterOptions::default();
    options.network.set_zone_round_trips(&options.zones, |_, _| Duration::from_millis(2));
    let (mut cluster, _) = start_with_options(options);
    let client = cluster.add_client_at(ClientLocation::At(C));
    run_load(&mut cluster, client, Duration::from_secs(2));
    assert_eq!(cluster.get_client(client).get_entry_point(), C);
    (cluster, client)
}

/// Runs a load for `duration`, during which each link of `replicas` has an extra [`DELAY`] in each direction.
fn run_with_delay(
    cluster: &mut Cluster,
    client: ClientId,
    replicas: &[ReplicaId],
    duration: Duration,
) {
    let delays = &mut cluster.get_network_options_mut().link_delays;
    let original_delays = *delays;
    let is_delayed = |index: usize| replicas.contains(&ReplicaId(index as u8));
    for (source, destination) in (0..MAX_REPLICA_COUNT.pow(2))
        .map(|index| (index / MAX_REPLICA_COUNT, index % MAX_REPLICA_COUNT))
    {
        if is_delayed(source) || is_delayed(destination) {
            delays[source][destination] += DELAY;
        }
    }
    run_load(cluster, client, duration);
    cluster.get_network_options_mut().link_delays = original_delays;
}

/// The delay lasts for 0.8 s of each second, which leaves every minimum unchanged.
fn run_with_bursts(cluster: &mut Cluster, client: ClientId, replica: ReplicaId, burst_count: u32) {
    for _ in 0..burst_count {
        run_with_delay(cluster, client, &[replica], Duration::from_millis(800));
        run_load(cluster, client, Duration::from_millis(200));
    }
}

fn list_degraded_replicas(cluster: &Cluster) -> Vec<ReplicaId> {
    let replicas = cluster.get_membership().iter_replicas();
    replicas.filter(|&replica| cluster.get_status(replica).is_degraded).collect()
}

/// The delay outlasts the samples from before it, so only the other replica of the zone shows it to be a fault.
#[test]
fn clients_leave_a_delayed_backup_once_and_return_after_the_delay() {
    let (mut cluster, client) = start_in_zones();

    for duration_s in [4, 40] {
        run_with_delay(&mut cluster, client, &[C], Duration::from_secs(duration_s));
        assert_eq!(list_degraded_replicas(&cluster), [C]);
        assert_ne!(cluster.get_client(client).get_entry_point(), C);
    }
    let links = &cluster.get_status(A).links;
    let slow_links = links.iter().filter(|link| link.p90_round_trip > 2 * DELAY);
    assert_eq!(slow_links.map(|link| link.peer).collect::<Vec<_>>(), [C]);
    run_load(&mut cluster, client, Duration::from_secs(8));

    assert_eq!(cluster.get_client(client).get_entry_point(), C);
    assert_eq!(
        cluster.count_event(TraceEvent::ExcludedEntryPoint),
        ALL.len() as u64,
        "once by each replica"
    );
    assert_eq!(cluster.count_started_views(), 1);
}

#[test]
fn clients_leave_a_backup_that_pauses_for_a_fifth_of_the_time() {
    let (mut cluster, client) = start_in_zones();

    for index in 0..100 {
        cluster.pause_replica(C);
        cluster.run_for(Duration::from_millis(30));
        cluster.resume_replica(C);
        run_load(&mut cluster, client, Duration::from_millis(120));
        assert!(index < 30 || cluster.get_client(client).get_entry_point() != C, "{index}");
    }

    assert_eq!(list_degraded_replicas(&cluster), [C]);
    assert_eq!(
        cluster.count_event(TraceEvent::ExcludedEntryPoint),
        ALL.len() as u64,
        "once by each replica"
    );
}

#[test]
fn short_or_common_delay_degrades_no_replica() {
    let (mut cluster, client) = start_in_zones();
    let replicas: Vec<_> = cluster.get_membership().iter_replicas().collect();

    for _ in 0..4 {
        run_with_delay(&mut cluster, client, &[C], Duration::from_secs(1));
        run_load(&mut cluster, client, Duration::from_secs(2));
    }
    run_with_delay(&mut cluster, client, &replicas, Duration::from_secs(10));

    assert_eq!(list_degraded_replicas(&cluster), []);
    assert_eq!(cluster.count_event(TraceEvent::ExcludedEntryPoint), 0);
    assert_eq!(cluster.count_started_views(), 1);
}

#[test]
fn distant_zone_is_not_degraded() {
    let mut options = ClusterOptions::default();
    options.network.set_zone_round_trips(&options.zones, |first, second| {
        Duration::from_millis(if first.max(second) == 2 { 30 } else { 2 })
    });
    let (mut cluster, client) = start_with_options(options);

    run_load(&mut cluster, client, Duration::from_secs(10));

    assert!(!cluster.get_status(E).is_degraded && !cluster.get_status(F).is_degraded);
}

#[test]
fn primary_with_an_intermittent_delay_yields_once() {
    let (mut cluster, client) = start_in_zones();

    run_with_bursts(&mut cluster, client, A, 20);

    let primary = cluster.find_primary().unwrap();
    assert_eq!(cluster.get_status(primary).view_reason, ViewChangeReason::PrimaryDegraded);
    assert_eq!((list_degraded_replicas(&cluster), cluster.count_started_views()), (vec![A], 2));
}

/// The handovers come after 4, 11 and 67 s.
#[test]
fn delay_that_follows_the_primary_causes_ever_fewer_handovers() {
    let (mut cluster, client) = start_in_zones();

    for _ in 0..70 {
        let primary = cluster.wait_for_primary_after(vsrlog_format::types::View(0));
        run_with_bursts(&mut cluster, client, primary, 1);
    }

    assert_eq!(cluster.count_started_views(), 3);
}

#[test]
fn starved_primary_yields_within_three_seconds_although_its_links_are_saturated() {
    let (mut cluster, client) = start_in_zones();
    cluster.set_bandwidth(Bottleneck::Egress(A.into()), Some(2 << 20));
    let options = CallOptions { request_size: 2_000, ..Default::default() };
    (0..2_000).for_each(|_| _ = cluster.submit_request_with(client, options));
    cluster.run_for(Duration::from_millis(500));

    cluster.set_starved(A, true);
    let has_yielded = cluster.run_until(Duration::from_secs(3), |it| it.count_started_views() == 2);

    assert!(has_yielded && cluster.iter_pending_calls(client).len() > 0);
    let primary = cluster.find_primary().unwrap();
    assert_eq!(cluster.get_status(primary).view_reason, ViewChangeReason::PrimaryDegraded);
}

#[test]
fn clients_leave_a_starved_backup_and_return_afterwards() {
    let (mut cluster, client) = start_in_zones();

    cluster.set_starved(C, true);
    run_load(&mut cluster, client, Duration::from_millis(1_300));
    assert_ne!(cluster.get_client(client).get_entry_point(), C);

    cluster.set_starved(C, false);
    run_load(&mut cluster, client, Duration::from_secs(8));
    assert_eq!(cluster.get_client(client).get_entry_point(), C);
}

#[test]
fn short_or_common_starvation_keeps_the_entry_point_and_the_primary() {
    let (mut cluster, client) = start_in_zones();

    for replicas in [&[A, C][..], &ALL] {
        replicas.iter().for_each(|&replica| cluster.set_starved(replica, true));
        let duration_ms = if replicas == ALL { 5_000 } else { 500 };
        run_load(&mut cluster, client, Duration::from_millis(duration_ms));
        assert_eq!(cluster.get_client(client).get_entry_point(), C);
        replicas.iter().for_each(|&replica| cluster.set_starved(replica, false));
        run_load(&mut cluster, client, Duration::from_secs(2));
    }

    assert_eq!(cluster.count_started_views(), 1);
}
