"""`/health` must answer on loopback while the replica's own address is not assigned yet.

CONTROL=1 gives the replica a loopback address.
"""

import http.client
from contextlib import closing
from pathlib import Path

from cluster_support import IS_CONTROL, Cluster, ProductFault, SetupError, run_script, wait_until

HTTP_PORT = 7401
UNASSIGNED_ADDRESS = "192.0.2.10"


def is_healthy() -> bool:
    try:
        with closing(http.client.HTTPConnection("127.0.0.1", HTTP_PORT, timeout=5)) as connection:
            connection.request("GET", "/health")
            return connection.getresponse().status == 200
    except (OSError, http.client.HTTPException):
        return False


def check_health(work_directory: Path) -> None:
    cluster = Cluster(work_directory / "c", "vsrlog", 7400)
    host = "127.0.0.1" if IS_CONTROL else UNASSIGNED_ADDRESS
    cluster.run_checked("init", cluster.directory, "--replica", f"{host}:7400")
    with (cluster.directory / "replica-0.log").open("w") as log_file:
        cluster.spawn_command(
            "start", "--replica", 0, "--http-address", f"127.0.0.1:{HTTP_PORT}", stdout=log_file
        )
    if not wait_until(lambda: "waits for its address" in cluster.read_log(0) or is_healthy(), 180):
        raise SetupError(f"the replica has not started: {cluster.read_log(0)}")
    if not wait_until(is_healthy, 10):
        raise ProductFault(f"/health has not returned 200 within 10 s: {cluster.read_log(0)}")


run_script(check_health)
