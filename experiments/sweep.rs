//! Calls with short timeouts, and light clients, in a cluster whose links are the bottleneck.

use std::time::Duration;

use vsrlog_core::ProtocolConfig;
use vsrlog_format::types::ReplicaId;
use vsrlog_sim::{
    A, B, Bottleneck, C, CallId, CallOptions, ClientId, ClientLocation, Cluster, ClusterOptions,
};

const REPLICAS: [ReplicaId; 3] = [A, B, C];
const STEP: Duration = Duration::from_millis(1);

/// Starts three replicas whose links carry `bytes_per_s`, and `client_count` clients with sessions at all of them.
fn start_with_links(seed: u64, bytes_per_s: u64, client_count: usize) -> (Cluster, Vec<ClientId>) {
    let mut options = ClusterOptions { seed, zones: vec![0, 1, 2], ..Default::default() };
    options.storage.segment_size = 4 << 20;
    options.network.encode_probability = 0.0;
    options.network.set_zone_round_trips(&options.zones, |_, _| Duration::from_millis(2));
    let mut cluster = Cluster::start(options);
    let locations = REPLICAS.into_iter().cycle().map(ClientLocation::At).take(client_count);
    let clients: Vec<_> = locations.map(|location| cluster.add_client_at(location)).collect();
    cluster.run_for(Duration::from_secs(1));
    clients.iter().for_each(|&client| _ = cluster.commit_request(client));
    for replica in REPLICAS {
        cluster.set_bandwidth(Bottleneck::Egress(replica.into()), Some(bytes_per_s));
    }
    (cluster, clients)
}

/// Submits `calls_per_s` for `duration`, from each of `clients` in turn.
fn offer_load(
    cluster: &mut Cluster,
    clients: &[ClientId],
    options: CallOptions,
    calls_per_s: usize,
    duration: Duration,
) -> Vec<CallId> {
    let (start, mut calls) = (cluster.get_time(), Vec::new());
    while cluster.get_time() - start < duration {
        cluster.run_for(STEP);
        while (calls.len() as f64) < calls_per_s as f64 * (cluster.get_time() - start).as_secs_f64()
        {
            calls.push(cluster.submit_request_with(clients[calls.len() % clients.len()], options));
        }
    }
    calls
}

fn count_replies(cluster: &Cluster, calls: &[CallId]) -> usize {
    calls.iter().filter(|&&call| matches!(cluster.get_result(call), Some(Ok(_)))).count()
}


#[test]
fn sweep() {
    let cases = std::env::var("CASES").unwrap();
    let cases: Vec<Vec<usize>> = cases.split(' ').map(|c| c.split(',').map(|v| v.parse().unwrap()).collect()).collect();
    let next = std::sync::atomic::AtomicUsize::new(0);
    std::thread::scope(|scope| for _ in 0..5 { scope.spawn(|| while let Some(case) = cases.get(next.fetch_add(1, std::sync::atomic::Ordering::Relaxed)) {
        let [client_count, request_size, timeout, factor, rate] = case[..] else { panic!() };
        let sender_count = if request_size < ProtocolConfig::default().large_request_bytes { 1 } else { 3 };
        let bytes_per_s = (rate * request_size * 2 / sender_count) as u64;
        let options = CallOptions { request_size, ..Default::default() };
        let capacity = {
            let (mut cluster, clients) = start_with_links(0, bytes_per_s, 12);
            let calls = offer_load(&mut cluster, &clients, options, 2 * rate, Duration::from_secs(2));
            count_replies(&cluster, &calls)
        };
        let mut line = format!("{case:?} cap {capacity}:");
        for seed in 0..std::env::var("SEEDS").map_or(3, |s| s.parse().unwrap()) {
            let (mut cluster, clients) = start_with_links(seed, bytes_per_s, client_count);
            let options = CallOptions { timeout: Duration::from_millis(timeout as u64), ..options };
            offer_load(&mut cluster, &clients, options, factor * rate, Duration::from_secs(if rate < 200 { 10 } else { 3 }));
            let stats = std::rc::Rc::new(std::cell::RefCell::new(std::collections::BTreeMap::<String, (usize, usize)>::new()));
            let copy = stats.clone();
            if std::env::var("STATS").is_ok() { cluster.drop_packets(move |p| { let kind = short(&p.message.payload); let mut m = copy.borrow_mut(); let node = |n| match n { vsrlog_sim::Node::Replica(r) => format!("{r}"), _ => "c".into() }; let e = m.entry(format!("{}>{} {kind}", node(p.source), node(p.destination))).or_default(); e.0 += 1; e.1 += p.message.estimate_size(); false }); }
            let calls = offer_load(&mut cluster, &clients, options, factor * rate, Duration::from_secs(2));
            for (k, (n, b)) in stats.borrow().iter() { if *b * 100 > bytes_per_s as usize { println!("{k}: {n} {}%", b * 50 / bytes_per_s as usize); } }
            cluster.run_for(Duration::from_secs(1));
            let executed = calls.iter().filter(|&&call| cluster.find_executed_op(call).is_some()).count();
            if std::env::var("LINE").is_ok() { for e in 0..3 { println!("{:?}", calls.chunks(calls.len() / 20).map(|c| count_replies(&cluster, &Vec::from_iter(c.iter().copied().skip(e).step_by(3)))).collect::<Vec<_>>()); } }
            let mut by_entry = [0; 3];
            for (i, &c) in calls.iter().enumerate() { by_entry[i % client_count % 3] += matches!(cluster.get_result(c), Some(Ok(_))) as usize; }
            line += &format!("  {}%/{}% {by_entry:?} v{}", 100 * count_replies(&cluster, &calls) / capacity, 100 * executed / capacity, cluster.count_started_views());
        }
        println!("{line}");
    }); });
}
fn short(p: &impl std::fmt::Debug) -> String { struct W(String); impl std::fmt::Write for W { fn write_str(&mut self, s: &str) -> std::fmt::Result { self.0 += s; Err(std::fmt::Error) } } let mut w = W(String::new()); let _ = std::fmt::write(&mut w, format_args!("{p:?}")); w.0 }
