"""`member remove` must finish while clients write to an embedded store. The control removes the member of the idle cluster."""

import json
import threading
import time

from store_cluster import Cluster, create_put, run_reproduction


def reproduce(is_control: bool) -> str | None:
    with Cluster(4, transfer_rate_mib_s=16, checkpoint_interval_mib=1) as cluster:
        cluster.start_all()
        cluster.wait_until_ready()
        cluster.submit_requests(*(create_put(0, index * 200, 200, 15_000) for index in range(8)))
        # Each round changes a tenth of the pages, and has 1.2 MB of requests, which cause a checkpoint.
        document = {"Save": {"id": 0, "body": "x" * 100_000}}
        requests = [create_put(0, 0, 40, 15_000, step=40), *[document] * 12]
        for _ in range(3):
            cluster.submit_requests(*requests)
        is_finished = threading.Event()

        def write_values() -> None:
            while not is_finished.wait(0.01):
                cluster.run_command("submit", *map(json.dumps, requests), check=False)

        writer = threading.Thread(target=write_values)
        if not is_control:
            writer.start()
        start_time, first_ops = time.monotonic(), cluster.list_checkpoint_ops()
        try:
            while time.monotonic() - start_time < 45:
                result = cluster.run_command(
                    "member", "remove", 1, "--allow-fewer-copies", check=False, timeout_s=25
                )
                print(f"{time.monotonic() - start_time:.1f} s:", result.stdout, result.stderr)
                if result.returncode == 0:
                    return None
            print(first_ops, cluster.get_status_text())
        finally:
            is_finished.set()
            if writer.is_alive():
                writer.join()
        return "expected the removal to finish, and it was still refused after 45 s"


run_reproduction(reproduce)
