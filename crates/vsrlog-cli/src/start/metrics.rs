//! The metrics of a server process: its replica's, its own, and the application's.

use std::sync::{LazyLock, Mutex, PoisonError};

use vsrlog::node::NodeStatus;
use vsrlog::prometheus_client::encoding::text::{encode_eof, encode_registry};
use vsrlog::prometheus_client::metrics::counter::ConstCounter;
use vsrlog::prometheus_client::metrics::gauge::ConstGauge;
use vsrlog::prometheus_client::registry::Registry;

use super::endpoint::Server;
use crate::process::get_dropped_log_line_count;

pub(super) const METRICS_CONTENT_TYPE: &str =
    "application/openmetrics-text; version=1.0.0; charset=utf-8";

static APPLICATION_REGISTRY: LazyLock<Mutex<Registry>> = LazyLock::new(Mutex::default);

/// Calls `register` with the registry whose metrics this process serves at `/metrics`, beside those of its replica.
/// Call it at any time, for example where the state machine is created.
///
/// ```
/// use vsrlog::prometheus_client::metrics::counter::Counter;
///
/// let order_count = Counter::<u64>::default();
/// vsrlog_cli::register_metrics(|registry| {
///     registry.register("shop_orders", "The applied orders", order_count.clone());
/// });
/// order_count.inc();
/// ```
pub fn register_metrics<T>(register: impl FnOnce(&mut Registry) -> T) -> T {
    register(&mut APPLICATION_REGISTRY.lock().unwrap_or_else(PoisonError::into_inner))
}

/// `server` is `None` while it opens its log. Only a collector of the application can fail.
pub(super) fn format_metrics(server: Option<&Server>) -> Result<String, std::fmt::Error> {
    let mut registry = Registry::default();
    let help = "The log lines that it dropped because standard error was blocked";
    let dropped_count = ConstCounter::new(get_dropped_log_line_count());
    registry.register("vsrlog_dropped_log_lines", help, dropped_count);
    match server {
        Some(Server::Replica(replica)) => replica.register_metrics(&mut registry),
        Some(Server::Node(node)) => register_node_metrics(&node.get_status(), &mut registry),
        None => registry.register("vsrlog_ready", "Whether it is ready", ConstGauge::new(0_i64)),
    }
    let mut text = String::new();
    encode_registry(&mut text, &registry)?;
    register_metrics(|registry| encode_registry(&mut text, registry))?;
    encode_eof(&mut text)?;
    Ok(text)
}

/// No metric has a label for each group, so their number does not grow with the groups.
fn register_node_metrics(status: &NodeStatus, registry: &mut Registry) {
    for (name, help, value) in [
        ("vsrlog_ready", "Whether it is ready", status.check_readiness().is_ok().into()),
        ("vsrlog_node_replicas", "The groups of which it is a member", status.replica_count),
        ("vsrlog_node_primaries", "Its replicas that are primaries", status.primary_count),
        (
            "vsrlog_node_unready_replicas",
            "Its replicas that are not ready",
            status.unready_replicas.len(),
        ),
    ] {
        registry.register(name, help, ConstGauge::new(value as i64));
    }
}
