"""Setup steps that the fixtures of several directories share."""

import itertools
import random
import socket
import time

# The kernel gives clients ports from 32768 up, so none of them takes the port of a stopped replica.
unused_ports = itertools.count(random.randrange(10000, 20000))


def is_port_free(port):
    for socket_type in socket.SOCK_DGRAM, socket.SOCK_STREAM:
        with socket.socket(type=socket_type) as probe:
            try:
                probe.bind(("127.0.0.1", port))
            except OSError:
                return False
    return True


def allocate_ports(port_count):
    """Return port_count consecutive free ports that no earlier call has returned."""
    while True:
        ports = list(itertools.islice(unused_ports, port_count))
        if all(map(is_port_free, ports)):
            return ports


def move_primary(run_command, replica, timeout_s=60):
    """Make replica the primary, and keep it from yielding to a nearer one.

    run_command(*arguments) runs the cluster's program, and returns its CompletedProcess for any exit code.
    The command fails while replica lags, or if another view change intervenes, so it is repeated.
    """
    deadline = time.monotonic() + timeout_s
    while (result := run_command("handover", "--to", replica)).returncode != 0:
        if time.monotonic() > deadline:
            raise TimeoutError(
                f"replica {replica} is not the primary after {timeout_s} s: {result}"
            )
        time.sleep(0.2)
