"""A running command must find its group after all members have moved while it was suspended.

Steps: start `tail --follow` and `append` on a group of three, suspend both (SIGSTOP, and drop their packets), replace the group's three nodes, and resume them.

Expected: the follower prints the new record, and the writer succeeds. CONTROL=1 omits the suspension.
"""

import signal
import subprocess
import sys
import time

from deployment_fixture import BASE_PORT, IS_CONTROL, Deployment, wait_until

with Deployment(node_count=6, zone_count=3) as deployment:
    for node in range(6):
        deployment.start_node(node)
    assert wait_until(lambda: not any(map(deployment.get_unready_reason, range(6))), 60)
    deployment.run_command("group", "create", "orders", "--timeout-ms", 30000).check_returncode()
    follower = deployment.start_client(
        "tail", "-f", "-g", "orders", stdout=open("/dev/shm/records", "w")
    )
    writer = deployment.start_client(
        "append", "-g", "orders", "--timeout-ms", 20000, stdin=subprocess.PIPE
    )
    print("first", file=writer.stdin, flush=True)
    assert wait_until(lambda: "first" in open("/dev/shm/records").read(), 20)
    if not IS_CONTROL:
        sockets = subprocess.check_output(["ss", "-uanpH"], text=True).splitlines()
        ports = [
            line.split()[3].rsplit(":", 1)[1]
            for line in sockets
            for client in (follower, writer)
            if f"pid={client.pid}," in line
        ]
        deployment.drop_packets(*(f"udp dport {port}" for port in ports))
        assert ports
        for client in (follower, writer):
            client.send_signal(signal.SIGSTOP)
    # The other three nodes stay, and the clients' configuration lists them.
    for index, node in enumerate(deployment.list_groups()["orders"]["nodes"]):
        deployment.run_command(
            "node", "add", f"127.0.0.1:{BASE_PORT + 6 + index},zone={node // 2}"
        ).check_returncode()
        deployment.start_node(6 + index)
        assert wait_until(lambda: not deployment.get_unready_reason(6 + index), 30)
        deployment.run_command("node", "drain", node).check_returncode()
    deployment.run_command("append", "-g", "orders", "second").check_returncode()
    print("route:", deployment.list_groups()["orders"]["nodes"])
    time.sleep(3)
    deployment.drop_packets()
    for client in (follower, writer):
        client.send_signal(signal.SIGCONT)
    writer.communicate("third\n")
    has_record = wait_until(lambda: "second" in open("/dev/shm/records").read(), 20)
    if writer.returncode or not has_record:
        sys.exit(
            f"writer exit code {writer.returncode}, follower has the record: {has_record}, follower exit code {follower.poll()}"
        )
