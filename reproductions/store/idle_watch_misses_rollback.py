"""All disks are rolled back while a watch is idle. The watch must fail, or deliver the next confirmed event."""

import shutil
import subprocess
import time

from store_cluster import Cluster, create_put, run_reproduction, wait_until


def reproduce(is_control):
    with Cluster() as cluster:
        cluster.start_all()
        cluster.wait_until_ready()
        cluster.submit_requests(create_put(1, 0, 1, 15))
        cluster.stop_all()
        subprocess.run(
            ["cp", "-a", "--sparse=always", cluster.directory, cluster.root / "snapshot"],
            check=True,
        )
        cluster.start_all()
        cluster.wait_until_ready()
        output_path = cluster.root / "events"
        with open(output_path, "w") as output:
            watch = cluster.spawn_command("watch", "owner/1/", "--timeout-ms", 30000, stdout=output)
        try:
            cluster.submit_requests(create_put(1, 0, 1, 15), *[create_put(2, 0, 1, 15)] * 50)
            assert wait_until(lambda: output_path.read_text().split() == ["1", "2"], 10)
            time.sleep(0.5)
            cluster.stop_all()
            if not is_control:
                shutil.rmtree(cluster.directory)
                (cluster.root / "snapshot").rename(cluster.directory)
            cluster.start_all()
            cluster.wait_until_ready()
            cluster.submit_requests(create_put(1, 0, 1, 15), *[create_put(2, 0, 1, 15)] * 200)
            if not wait_until(
                lambda: watch.poll() is not None or len(output_path.read_text().split()) == 3, 40
            ):
                return "expected an error or a third event, and after 40 s the watch had skipped that event without an error"
        finally:
            watch.kill()
            watch.wait()


run_reproduction(reproduce)
