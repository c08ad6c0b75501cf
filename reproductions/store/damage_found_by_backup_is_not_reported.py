"""A running replica detects damage in its store while it serves a backup. It must then stop, repair it or be unready."""

import json
import time

from store_cluster import Cluster, create_put, run_reproduction


def reproduce(is_control):
    with Cluster() as cluster:
        for request in (
            create_put(0, 0, 10000, 1000),
            create_put(1, 0, 1, 15),
            create_put(1, 0, 1, 15),
        ):
            cluster.start_all()
            cluster.wait_until_ready()
            cluster.submit_requests(request)
            cluster.stop_all()
        if not is_control:
            path = cluster.get_store_directory(1) / "state.redb"
            content = path.read_bytes()
            assert b"<0000:00009000>" in content
            path.write_bytes(content.replace(b"<0000:00009000>", b"=0000:00009000>"))
        cluster.start_all()
        cluster.wait_until_ready()
        backup = cluster.run_command(
            "backup", "create", "-r", 1, cluster.root / "backups", check=False
        )
        print(backup.stdout + backup.stderr)
        time.sleep(4)
        if backup.returncode == 0 or not cluster.wait_until_ready(1, check=False):
            return None
        print(cluster.get_status_text(), cluster.read_log(1, 2), sep="\n")
        cluster.stop_replica(2)
        requests = [json.dumps(create_put(2, index * 1000, 1000, 1000)) for index in range(60)]
        result = cluster.run_command("submit", *requests, check=False)
        if cluster.list_exited_replicas():
            print(result.stderr, cluster.read_log(1, 1))
            return "expected replica 1 to report the damage that it had read, and it stayed ready until its next checkpoint stopped it"


run_reproduction(reproduce)
