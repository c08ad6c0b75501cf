"""Connects from Go to replicas with host names while the name server does not answer.

The script runs in network and mount namespaces of its own, with a name server on loopback and the resolver's default
options. No replica runs. With CONTROL=1, the name server answers.
"""

import os
import socket
import subprocess
import sys
import threading

from support import BINARY_DIRECTORY, IS_CONTROL, Cluster, build_go_program, read_result, run_check


def answer_queries(server):
    for _ in range(10_000):
        query, address = server.recvfrom(512)
        question = query[12 : query.index(0, 12) + 5]
        is_ipv4 = question[-4:-2] == b"\0\1"
        answer = b"\xc0\x0c\0\1\0\1\0\0\0\1\0\4\x7f\0\0\1" * is_ipv4
        if IS_CONTROL:
            server.sendto(
                query[:2] + b"\x81\x80\0\1\0" + bytes([is_ipv4]) + bytes(4) + question + answer,
                address,
            )


def check_deadlines():
    program = build_go_program("connect_deadline")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with (
        Cluster(BINARY_DIRECTORY / "vsrlog", 27180) as cluster,
        socket.socket(type=socket.SOCK_DGRAM) as server,
    ):
        resolver_path = cluster.work_directory / "resolv.conf"
        resolver_path.write_text("nameserver 127.0.0.1\n")
        subprocess.run(["mount", "--bind", resolver_path, "/etc/resolv.conf"], check=True)
        server.bind(("127.0.0.1", 53))
        threading.Thread(target=answer_queries, args=[server], daemon=True).start()
        text = cluster.config_path.read_text()
        cluster.config_path.write_text(
            text.replace('\naddress = "127.0.0.1:', '\naddress = "replica.vsrlog.test:')
        )
        context_s, timeout_s = map(float, read_result([program, cluster.config_path]).split())
    return max(
        context_s, timeout_s
    ) < 4, f"{context_s} s with the context, and {timeout_s} s with ConnectTimeout"


if sys.argv[1:] != ["isolated"]:
    namespace_command = ["unshare", "--net", "--mount"]
    if subprocess.run([*namespace_command, "true"]).returncode:
        sys.exit(2)
    os.execvp("unshare", [*namespace_command, sys.executable, __file__, "isolated"])
run_check("ConnectLog to return after about 1 s", check_deadlines)
