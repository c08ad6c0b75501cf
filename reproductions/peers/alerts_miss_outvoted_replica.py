"""`VsrlogDiverged` does not fire if one replica's results differ from the majority's.

Replica 2 deducts a fee, as another build would. It is restarted as deploy/vsrlog@.service does. CONTROL=1 gives
every replica another fee, so that there is no majority and no replica exits. It needs `prometheus`.
"""

import os

from peer_support import (
    IS_CONTROL,
    Cluster,
    Prometheus,
    SetupError,
    get_example_path,
    run_reproduction,
    wait_until,
)

BASE_PORT = 27410


def check_alerts():
    os.environ["SERVICE"] = "balance"
    cluster = Cluster(
        BASE_PORT, get_example_path("divergence_services"), storage="segment_size_mib = 4"
    )
    cluster.environments = {1: {"FEE": "2" if IS_CONTROL else "0"}, 2: {"FEE": "1"}}
    cluster.start_replicas()
    cluster.supervise_replica(2)
    ports = [BASE_PORT + replica for replica in cluster.replicas]
    prometheus = Prometheus(BASE_PORT + 9, ports, int(os.environ.get("SCRAPE_INTERVAL_S", 5)))
    cluster.run_command("submit", "100")
    cluster.run_command("checkpoint", check=False)
    has_fired = wait_until(lambda: "VsrlogDiverged" in prometheus.list_alerts(), 90, 1)
    errors = [
        line
        for line in cluster.get_log_path(2).read_text().splitlines()
        if line.startswith("error")
    ]
    if not has_fired and not any("determin" in line or "differ" in line for line in errors):
        raise SetupError(f"replica 2 was not outvoted: {errors}")
    print(*errors[:1], *errors[-1:], f"pending: {prometheus.list_alerts('pending')}", sep="\n")
    return has_fired, (
        f"expected VsrlogDiverged within 90 s, got {prometheus.list_alerts()}, "
        f"and replica 2 was restarted {cluster.restart_counts[2]} times"
    )


run_reproduction(check_alerts)
