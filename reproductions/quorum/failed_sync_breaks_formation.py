"""One `fsync` of one of six replicas fails with EIO during `bootstrap`, directly after the rename to `formation-committed`.

The script restarts that replica if it exits, repeats `bootstrap`, restarts all replicas without the fault, and repeats
`bootstrap` again. FAULTY_REPLICA defaults to 0. With 5, `bootstrap` succeeds, but that replica usually fails at every
later start. CONTROL=1 injects no error.
"""

import os
import signal
import subprocess

from local_cluster import Cluster, SetupError, run_reproduction


def reproduce_bug(is_control):
    faulty_replica = int(os.environ.get("FAULTY_REPLICA", 0))
    with Cluster(6) as cluster:
        library_path = f"{cluster.root}/failing_call.so"
        subprocess.run(
            [
                "cc",
                "-shared",
                "-fPIC",
                "-o",
                library_path,
                f"{os.path.dirname(os.path.abspath(__file__))}/failing_call.c",
            ],
            check=True,
        )
        cluster.run_command("init", "--in-place", cluster.directory, *cluster.locations)
        cluster.append_settings()
        environment = {
            **os.environ,
            "LD_PRELOAD": library_path,
            "FAULT_AFTER_RENAME": "formation-committed",
            "FAULT_INDEX": str(int(not is_control)),
        }
        for replica in cluster.replicas:
            cluster.start_replica(replica, env=environment if replica == faulty_replica else None)

        def repeat_bootstrap():
            for _ in range(3):
                result = cluster.run_command("bootstrap", "--timeout-ms", 6000, is_required=False)
                print(f"bootstrap exited with {result.returncode}: {result.stdout.strip()}")
                if result.returncode == 0:
                    return
                if cluster.processes[faulty_replica].poll() is not None:
                    cluster.start_replica(faulty_replica)

        repeat_bootstrap()
        if not is_control and "injected fault in fsync" not in cluster.read_log(faulty_replica):
            raise SetupError("no fsync followed the rename to formation-committed")
        cluster.stop_replicas(cluster.replicas, signal.SIGTERM)
        for replica in cluster.replicas:
            cluster.start_replica(replica)
        repeat_bootstrap()
        is_ready = cluster.wait_until_ready(15)
        ready_count = 0
        for replica in cluster.replicas:
            if cluster.fetch_page(replica, "ready")[0] == 200:
                ready_count += 1
            else:
                exit_code = cluster.processes[replica].poll()
                print(f"replica {replica} has exit_code={exit_code}:\n{cluster.read_log(replica)}")
        return (
            not is_ready,
            f"expected 6 ready replicas after a restart and a repeated `bootstrap`; {ready_count} are ready",
        )


run_reproduction(reproduce_bug)
