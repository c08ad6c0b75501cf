"""A process with a member's id and another address stops that member when it restarts.

A removed replica whose id was reused is such a process. CONTROL=1 does not start it.
"""

import time
from pathlib import Path

from support import IS_CONTROL, Cluster, ProductFault, get_base_port, run_test, wait_until


def test():
    base_port = get_base_port(21100)
    cluster = Cluster("cluster").create(3, base_port).start_replicas(range(3))
    text = Path(cluster.config_path).read_text().replace('"replica-0"', '"other-directory"')
    other_path = Path(cluster.directory, "other.toml")
    other_path.write_text(text.replace(f":{base_port}", f":{base_port + 50}"))
    cluster.stop_replicas([0])
    if not IS_CONTROL:
        cluster.start_replica(0, config=other_path)
    time.sleep(5)
    cluster.start_replica(0)
    if wait_until(lambda: cluster.replicas[0].poll() is not None, 10):
        raise ProductFault(Path(cluster.get_log_path(0)).read_text().splitlines()[-1])


run_test(test)
