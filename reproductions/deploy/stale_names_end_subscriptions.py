"""A subscription must outlast a restart after which, for a few seconds, each host name leads to another replica.

Steps:
1. Start three replicas with host names, each on its own machine, and run `tail --follow`.
2. Kill all replicas, and start each on the next machine, as when recreated pods get each other's addresses.
3. The client's resolver returns the old addresses for 10 s more, and then the new ones. Append a record.

Expected: `tail --follow` prints that record. CONTROL=1 moves the replicas to unused addresses instead. Requires root.
"""

import os
import time

import support


def run_scenario():
    support.mount_memory_file_system(1500)
    machines = [support.Machine(f"192.0.2.{10 + index}/24") for index in range(7)]
    cluster = support.Cluster(
        *[f"--replica=log-{zone}.example.test:7400,zone={zone}" for zone in range(3)]
    )
    cluster.client_prefix = machines[6].prefix

    def start_replicas(machine_indexes):
        hosts = [
            f"192.0.2.{10 + index} log-{replica}.example.test"
            for replica, index in enumerate(machine_indexes)
        ]
        for replica, index in enumerate(machine_indexes):
            machines[index].set_hosts(hosts)
            cluster.prefixes[replica] = machines[index].prefix
            cluster.start_replica(replica)
        return hosts

    machines[6].set_hosts(start_replicas([0, 1, 2]))
    cluster.run_command("append", "before")
    output_path = support.join_path("tail.txt")
    with open(output_path, "w") as output:
        command = [
            os.path.join(support.BINARY_DIRECTORY, "vsrlog"),
            "tail",
            "--follow",
            "--config",
            cluster.directory,
        ]
        subscriber = support.start_process(
            [*cluster.client_prefix, *command], stdout=output, stderr=output
        )
    support.wait_until(
        lambda: "before" in support.read_file(output_path), 20, "tail printed nothing"
    )
    cluster.stop_replicas()
    hosts = start_replicas([3, 4, 5] if support.IS_CONTROL else [1, 2, 0])
    time.sleep(10)
    machines[6].set_hosts(hosts)
    cluster.run_command("append", "after")
    has_record = support.wait_until(
        lambda: "after" in support.read_file(output_path).split("\n"), 15
    )
    print(support.read_file(output_path), end="")
    if not has_record:
        raise support.ProductFault(
            f"tail --follow has the exit code {subscriber.poll()}, and did not print the record"
        )


support.run_test(run_scenario)
