"""An upgrade after an orderly shutdown must need no consent, also with uneven zones and one replaced disk.

Four of six voters share a zone, so a commit needs five logs. Two voters stop in order, and the other four log a request
that cannot commit before they stop too. The disk of the first voter is then replaced. The control keeps that disk.
"""

import json
import shutil
import subprocess
import time

from store_cluster import Cluster, create_put, run_reproduction

ZONES = [0, 0, 0, 0, 1, 2]


class UnevenCluster(Cluster):
    def run_command(self, *arguments, **options):
        if arguments[0] == "init":
            locations = [f"127.0.0.1:{7400 + id},zone={zone}" for id, zone in enumerate(ZONES)]
            arguments = [*arguments[:2], *(f"--replica={location}" for location in locations)]
        return super().run_command(*arguments, **options)

    def find_primary(self):
        report = json.loads(self.run_command("status", "--json").stdout)
        return [replica["status"]["role"] for replica in report["replicas"]].index("primary")


def reproduce(is_control):
    with UnevenCluster(len(ZONES), segment_size_mib=1) as cluster:
        cluster.start_all()
        cluster.wait_until_ready()
        primary = cluster.find_primary()
        first, second = [id for id in cluster.replica_ids if id != primary][:2]
        cluster.stop_replica(first)
        load = cluster.spawn_command(
            "submit", *[json.dumps(create_put(0, 0, 1, 15))] * 10_000, stdout=subprocess.DEVNULL
        )
        time.sleep(1)
        cluster.stop_replica(second)
        time.sleep(1)
        load.kill()
        cluster.stop_all()
        if not is_control:
            shutil.rmtree(cluster.directory / f"replica-{first}")
            (cluster.directory / f"replica-{first}").mkdir()
        cluster.install_build(EXPIRY_FEE="1")
        cluster.start_all()
        if not cluster.wait_until_ready(15, check=False):
            print(cluster.read_log(primary, 1))
            return f"expected six ready replicas, and {cluster.list_exited_replicas()} have stopped"


run_reproduction(reproduce)
