"""A reply has 100,000 rows, and a `BTreeMap` of two entries that is serialized as a list.

Its digest must not take many times as long as that of the rows alone. CONTROL=1 omits the map. Needs reply_services.rs.
"""

import json
import os

from fixture import IS_CONTROL, Cluster, ProductFault, run_test

PROGRAM = os.path.join(os.environ["EXAMPLE_DIR"], "reply_services")


def get_cpu_time_s(process):
    with open(f"/proc/{process.pid}/stat") as file:
        return sum(map(int, file.read().split()[13:15])) / os.sysconf("SC_CLK_TCK")


def check_cpu_time():
    cluster = Cluster("cluster", PROGRAM, SERVICE="shapes").create_files(1)
    cluster.start_replicas([0]).wait_until_ready()
    durations_s = []
    for shape in ("rows", "rows" if IS_CONTROL else "rows_and_tree"):
        start_time_s = get_cpu_time_s(cluster.replicas[0])
        # The second request waits for the digest of the first reply.
        requests = map(json.dumps, [[shape, 100_000], ["set", 1]])
        cluster.run_command("submit", *requests, VSRLOG_TIMEOUT_MS="100000")
        durations_s.append(get_cpu_time_s(cluster.replicas[0]) - start_time_s)
    message = "the rows take {:.2f} s of CPU time, and {:.2f} s with the map".format(*durations_s)
    if durations_s[1] > 3 * durations_s[0]:
        raise ProductFault(message)
    return message


run_test(check_cpu_time, "at most three times the CPU time")
