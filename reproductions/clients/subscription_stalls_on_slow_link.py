#!/usr/bin/env python3
"""`tail` must read a log over a slow link on which each reply takes a third of its timeout.

It needs iproute2, and creates two network namespaces.

1. Start three replicas, and append three records of 1,000,000 bytes.
2. Limit the link from the replicas to the client to 2.5 Mbit/s, so that a record takes about 3.4 s.
   CONTROL=1 uses 100 Mbit/s.
3. Run `tail --follow` for up to 90 s, with its default timeout of 10 s.

Expected: it prints the three records, which takes about 10 s.
"""

import os
import subprocess
import sys
import time

from cluster_fixture import BINARY_DIRECTORY, IS_CONTROL, Cluster, run_reproduction, wait_until

RECORD_BYTES, RECORD_COUNT = 1_000_000, 3
RATE = "100mbit" if IS_CONTROL else os.environ.get("RATE", "2500kbit")


def run_tail(namespace_pid):
    enter_namespace = f"nsenter -t {namespace_pid} -n"
    script = f"""
        ip link set lo up
        ip link add name server type veth peer name client netns {namespace_pid}
        ip address add 10.99.0.1/24 dev server
        ip link set server up
        {enter_namespace} ip address add 10.99.0.2/24 dev client
        {enter_namespace} ip link set client up
        tc qdisc add dev server root tbf rate {RATE} burst 16k latency 100ms"""
    subprocess.run(["sh", "-ec", script], check=True)
    with Cluster(BINARY_DIRECTORY / "vsrlog", 24590) as cluster:
        cluster.config_path.write_text(
            cluster.config_path.read_text().replace("127.0.0.1", "10.99.0.1")
        )
        cluster.start_all()
        text = ("x" * RECORD_BYTES + "\n") * RECORD_COUNT
        cluster.run_command("append", input=text)
        output_path, start_time = cluster.work_directory / "output", time.monotonic()
        with output_path.open("w") as output:
            command = [*enter_namespace.split(), cluster.binary, "tail", "--follow"]
            tail = subprocess.Popen(command, env=cluster.environment, stdout=output)
        is_complete = wait_until(lambda: output_path.stat().st_size == len(text), 90)
        tail.kill()
        tail.wait()
        print(
            f"{time.monotonic() - start_time:.1f} s;",
            subprocess.getoutput("tc -s qdisc show dev server").split("\n")[1],
        )
        if not is_complete:
            return f"tail printed {output_path.stat().st_size} of {len(text)} bytes in 90 s"


def find_fault():
    holder = subprocess.Popen(
        ["unshare", "-n", "sh", "-c", "echo; exec sleep 300"], stdout=subprocess.PIPE
    )
    try:
        holder.stdout.readline()
        return run_tail(holder.pid)
    finally:
        holder.kill()
        holder.wait()


if sys.argv[1:] != ["--in-namespace"]:
    os.execvp("unshare", ["unshare", "-n", sys.executable, __file__, "--in-namespace"])
run_reproduction(find_fault)
