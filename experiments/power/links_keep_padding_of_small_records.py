"""Bursts of large records alternate with small records that are synced alone. The sizes of files are the defaults.

Expected: the history takes at most twice the size of its records. CONTROL=1 uses records that are not linked.
"""

import os
import re
import subprocess

from support import IS_CONTROL, Cluster, ProductFault, get_base_port, run_test, wait_until

LARGE_SIZE, BURST_SIZE = 15_000 if IS_CONTROL else 200_000, 24 << 20
BURST_COUNT, SMALL_COUNT = 12, 20_000


def test():
    from vsrlog import LogClient

    cluster = Cluster("cluster").create(1, get_base_port(29610)).start_replicas([0])
    with LogClient.connect(cluster.config_path) as client:
        for _ in range(BURST_COUNT):
            for _ in range(BURST_SIZE // LARGE_SIZE):
                client.append(os.urandom(LARGE_SIZE))
            for _ in range(SMALL_COUNT):
                client.append(b"small")
    wait_until(
        lambda: "the history has" in cluster.run_command("status").text, 150, "no checkpoint"
    )
    status = cluster.run_command("status").text
    print(status)
    history_directory = cluster.get_data_directory(0) + "/history"
    actual_mib, copied_mib = (
        int(subprocess.check_output(["du", flags, history_directory]).split()[0])
        for flags in ("-sm", "-sml")
    )
    expected_mib = float(re.search(r"the history has (\S+) MiB", status)[1])
    message = f"{expected_mib} MiB of records take {actual_mib} MiB, and {copied_mib} in a copy"
    if actual_mib > 2 * expected_mib:
        raise ProductFault(message)
    print(message)


run_test(test)
