"""A backup must have every request that was acknowledged before its start, or else fail.

It uses its own network namespace and nftables.
`suspicion_timeout_ms` is 2,000; the fault also shows at 1,000.

1. The primary of three replicas is paused, and its machine is cut off from the other two.
2. The other two start a view, and acknowledge a record.
3. Afterwards, `backup create` starts on the old primary's machine, 20 times at intervals of 50 ms.
4. The old primary resumes, still cut off. With CONTROL=1 it resumes before step 3.

Expected: each `backup create` fails, or includes that record's op.
"""

import os
import re
import signal
import subprocess
import time

from support import (
    BINARY_DIRECTORY,
    IS_CONTROL,
    Cluster,
    ProductFault,
    enter_namespace,
    get_base_port,
    join_path,
    processes,
    run_test,
)

SUSPICION_TIMEOUT_MS = int(os.environ.get("SUSPICION_TIMEOUT_MS", 2000))


def run_attempt(index):
    port = get_base_port(25260)
    cluster = (
        Cluster(f"cluster-{index}")
        .create(
            3,
            port,
            toml=f"[protocol]\nsuspicion_timeout_ms = {SUSPICION_TIMEOUT_MS}\n[storage]\nsegment_size_mib = 4",
        )
        .start_replicas(range(3))
    )
    cluster.append_records(["first"])
    primary = cluster.find_primary()
    others = [port + it for it in range(3) if it != primary]
    # On the old primary's machine, the addresses of the other two lead nowhere.
    text, machine_config = (
        open(cluster.config_path).read(),
        os.path.join(cluster.directory, "machine.toml"),
    )
    for other in others:
        text = text.replace(f":{other}", f":{other + 5}")
    with open(machine_config, "w") as file:
        file.write(text)
    time.sleep(0.3)
    cluster.replicas[primary].send_signal(signal.SIGSTOP)

    def list_ports(replica):
        return ",".join(
            line.split()[3].rsplit(":", 1)[1]
            for line in subprocess.run(
                ["ss", "-Huanp"], capture_output=True, text=True, check=True
            ).stdout.splitlines()
            if f"pid={cluster.replicas[replica].pid}," in line
        )

    own, peers = list_ports(primary), ",".join(list_ports(it - port) for it in others)
    rules = f"udp sport {{{own}}} udp dport {{{peers}}} drop; udp sport {{{peers}}} udp dport {{{own}}} drop;"
    subprocess.run(
        [
            "nft",
            f"table inet test {{ chain input {{ type filter hook input priority 0; {rules} }}; }}",
        ],
        check=True,
    )
    time.sleep(0.5)
    op = int(cluster.append_records(["second"]).split(".")[0])
    if IS_CONTROL:
        cluster.replicas[primary].send_signal(signal.SIGCONT)
        time.sleep(SUSPICION_TIMEOUT_MS / 250)
    backups = []
    for number in range(20):
        command = [
            os.path.join(BINARY_DIRECTORY, "vsrlog"),
            "backup",
            "create",
            join_path(f"backups-{index}-{number}"),
        ]
        command += ["--replica", str(primary), "--config", machine_config, "--timeout-ms", "4000"]
        backups.append(
            subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        )
        time.sleep(0.05)
    processes.extend(backups)
    cluster.replicas[primary].send_signal(signal.SIGCONT)
    outputs = [it.communicate(timeout=60)[0].strip() for it in backups]
    stale = [
        it
        for it in outputs
        if (match := re.search(r"Backed up to op (\d+)", it)) and int(match[1]) < op
    ]
    print(f"op {op} was acknowledged;", *set(outputs), sep="\n  ")
    if stale:
        raise ProductFault(
            f"{len(stale)} of 20 backups that started after op {op} was acknowledged succeed without it"
        )
    cluster.stop_replicas()
    subprocess.run(["nft", "delete table inet test"], check=True)


def test():
    enter_namespace("-n")
    for index in range(2):
        run_attempt(index)


run_test(test)
