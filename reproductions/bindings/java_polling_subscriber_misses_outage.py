"""A Java subscriber that polls without waiting gets no error while all replicas are down, so an outage looks like an idle log.

CONTROL=1 waits up to 5 s in each poll.
"""

import subprocess

from support import BINARY_DIRECTORY, IS_CONTROL, Cluster, build_java_command, run_check


def check_errors():
    command = build_java_command("PollingSubscriber")
    with Cluster(BINARY_DIRECTORY / "vsrlog", 27240) as cluster:
        cluster.start_all()
        arguments = [cluster.config_path, "5000" if IS_CONTROL else "0"]
        process = subprocess.Popen([*command, *arguments], stdout=subprocess.PIPE, text=True)
        assert process.stdout.readline() == "READY\n"
    error_count = int(process.communicate(timeout=60)[0])
    return error_count > 0, f"{error_count} errors"


run_check("an error within an outage of 12 s, with a timeout of 2 s", check_errors)
