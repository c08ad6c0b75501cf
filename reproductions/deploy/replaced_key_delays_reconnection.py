"""Peers must reconnect at once to a replica that crashes after its key was replaced.

Steps: replace the key and the certificate of running replica 2, as docs/operations.md describes. Kill it, and start it again.

Expected: all replicas are ready within 2.5 s; docs/network.md gives 23 ms for the first message.
CONTROL=1 renews the certificate and keeps the key. Requires root.
"""

import time

import support


def run_scenario():
    support.mount_memory_file_system(1500)
    cluster = support.Cluster("--replica-count", 3)
    cluster.start_replicas(range(3))
    if support.IS_CONTROL:
        cluster.run_command("certificate", "renew")
    else:
        cluster.run_command(
            "certificate",
            "issue",
            "--replica",
            2,
            "--output-directory",
            support.join_path("issued"),
        )
        support.run_shell("mv issued/* cluster/certificates")
    support.wait_until(
        lambda: "reloaded the certificates" in cluster.read_log(2),
        15,
        "replica 2 did not reload its files",
    )
    cluster.stop_replicas([2])
    start_time = time.monotonic()
    cluster.start_replicas([2])
    duration_s = time.monotonic() - start_time
    print(f"all replicas were ready after {duration_s:.2f} s")
    if duration_s > 2.5:
        raise support.ProductFault(
            "the peers ignored the stateless reset, and waited for their timeout"
        )


support.run_test(run_scenario)
