"""Replicas whose machines map their own host name to 127.0.1.1 must form a cluster, or report that address.

Steps: start three replicas with host names on three machines. Each /etc/hosts has the right addresses of all three, and also
the line `127.0.1.1 OWN_NAME`, which Debian, Ubuntu and cloud-init write.

Expected: the cluster serves, or a log or `status` mentions the loopback address. CONTROL=1 omits that line. Requires root.
"""

import support


def run_scenario():
    support.mount_memory_file_system(1500)
    machines = [support.Machine(f"192.0.2.{10 + index}/24") for index in range(3)]
    cluster = support.Cluster(
        *[f"--replica=node{zone}.example.test:7400,zone={zone}" for zone in range(3)]
    )
    hosts = [f"192.0.2.{10 + index} node{index}.example.test" for index in range(3)]
    for index, machine in enumerate(machines):
        machine.set_hosts(
            hosts
            + ([] if support.IS_CONTROL else [f"127.0.1.1 node{index}.example.test node{index}"])
        )
        cluster.prefixes[index] = machine.prefix
        cluster.start_replica(index)
    status = cluster.run_command(
        "status", "--wait-s", 15, prefix=machines[0].prefix, check=False, echo=True
    )
    print(cluster.read_log(0), machines[0].run_shell("ss -Hlun sport = :7400 | head -1"), sep="")
    messages = status.text + "".join(map(cluster.read_log, range(3)))
    if status.returncode != 0 and "127.0.1.1" not in messages and "loopback" not in messages:
        raise support.ProductFault("each replica listens only on 127.0.1.1, and no message says so")


support.run_test(run_scenario)
