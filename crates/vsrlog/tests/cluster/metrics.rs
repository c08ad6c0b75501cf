//! The metrics of embedded replicas, in the application's registry.

use vsrlog::prometheus_client::encoding::text::encode;
use vsrlog::prometheus_client::registry::Registry;
use vsrlog::testing::TestCluster;

use crate::plain_log::start_log;

/// Returns the sum of the samples with `name`, and their count.
fn sum_samples(registry: &Registry, name: &str) -> (f64, usize) {
    let mut text = String::new();
    encode(&mut text, registry).unwrap();
    let samples = text.lines().filter_map(|line| line.strip_prefix(name)?.strip_prefix("{node="));
    let values = samples.map(|sample| sample.rsplit(' ').next().unwrap().parse::<f64>().unwrap());
    values.fold((0.0, 0), |(sum, count), value| (sum + value, count + 1))
}

/// Returns the number of samples in the histogram `name` of all replicas.
pub(crate) fn count_samples<S>(cluster: &TestCluster<S>, name: &str) -> f64 {
    sum_samples(&create_registry(cluster), &format!("vsrlog_{name}_duration_seconds_count")).0
}

/// Returns the sum of the gauge `name` over all replicas.
pub(crate) fn sum_gauge<S>(cluster: &TestCluster<S>, name: &str) -> f64 {
    sum_samples(&create_registry(cluster), name).0
}

fn create_registry<S>(cluster: &TestCluster<S>) -> Registry {
    let mut registry = Registry::default();
    for (id, replica) in cluster.iter_replicas() {
        replica.register_metrics(
            registry.sub_registry_with_label(("node".into(), id.to_string().into())),
        );
    }
    registry
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn histograms_count_calls_until_the_replica_is_dropped() {
    let (mut cluster, log) = start_log().await;
    let registry = create_registry(&cluster);
    let get_count =
        |name| sum_samples(&registry, &format!("vsrlog_{name}_duration_seconds_count")).0;
    let names = ["commit", "sync", "apply", "read", "client_request"];
    let initial_counts = names.map(get_count);
    for _ in 0..50 {
        let position = log.append("record").await.unwrap();
        log.read_records(position, 1).await.unwrap();
    }
    // A sample is recorded after its reply is sent, and a view change drops the ops in flight.
    for (name, initial_count) in names.into_iter().zip(initial_counts) {
        assert!(get_count(name) >= initial_count + 40.0, "{name}: {}", get_count(name));
        assert!(sum_samples(&registry, &format!("vsrlog_{name}_duration_seconds_sum")).0 > 0.0);
    }
    assert!(sum_samples(&registry, "vsrlog_client_request_bytes_total").0 >= 40.0 * 6.0);
    assert!(sum_samples(&registry, "vsrlog_client_queries_total").0 >= 50.0);
    assert_eq!(sum_samples(&registry, "vsrlog_ready").1, 3);
    cluster.stop_primary().unwrap();
    assert_eq!(sum_samples(&registry, "vsrlog_ready").1, 2);
}
