"""Clusters of real replica processes, on loopback addresses that only this process uses."""

import contextlib
import ipaddress
import itertools
import os
import signal
import subprocess
import sys
import textwrap
import time

import vsrlog

# Only a failing test reaches it.
TIMEOUT = 120.0

# The scheme of `vsrlog::testing::find_free_address`.
_host = ipaddress.IPv4Address(0x7F80_0000 | os.getpid())
_ports = itertools.count(10_000)


def wait_until(description, find_value):
    deadline = time.monotonic() + TIMEOUT
    while not (value := find_value()):
        assert time.monotonic() < deadline, f"timeout while waiting until {description}"
        time.sleep(0.01)
    return value


class Cluster:
    def __init__(self, executable, directory, replica_count):
        self.executable = executable
        self.replica_count = replica_count
        self.config_path = directory / "cluster.toml"
        self.processes = {}
        locations = [f"--replica={_host}:{next(_ports)},zone={n}" for n in range(replica_count)]
        subprocess.run([executable, "init", directory, *locations], check=True)
        with self.config_path.open("a") as file:
            file.write("\n[storage]\nsegment_size_mib = 4\nspare_segment_count = 1\n")

    def start_replicas(self):
        """Start the replicas that are not running, and wait until all serve."""
        for replica in set(range(self.replica_count)) - self.processes.keys():
            self.start_replica(replica)
        self.find_primary()
        return self

    def start_replica(self, replica):
        arguments = ["start", f"--config={self.config_path}", f"--replica={replica}"]
        self.processes[replica] = subprocess.Popen([self.executable, *arguments])

    def find_primary(self):
        def find_agreed_primary():
            statuses = [client.get_status(replica) for replica in self.processes]
            primaries = [status for status in statuses if status["role"] == "primary"]
            is_ready = all(status["standing"] == "verified" for status in statuses)
            return is_ready and len(primaries) == 1 and primaries[0]

        with self.connect_client(vsrlog.Client) as client:
            return wait_until("the replicas are verified", find_agreed_primary)["id"]

    def kill_replica(self, replica):
        process = self.processes.pop(replica)
        process.kill()
        process.wait()

    def kill_replicas(self):
        for replica in list(self.processes):
            self.kill_replica(replica)

    def pause_replicas(self):
        for process in self.processes.values():
            process.send_signal(signal.SIGSTOP)
            os.waitpid(process.pid, os.WUNTRACED)

    def resume_replicas(self):
        for process in self.processes.values():
            process.send_signal(signal.SIGCONT)

    def connect_client(self, client_class, **options):
        options = {"timeout": TIMEOUT, "connect_timeout": TIMEOUT, **options}
        return client_class.connect(self.config_path, **options)

    def run_script(self, script):
        """Run `script` in a new interpreter, in which `connect(client_class)` is defined."""
        prelude = f"""
            import vsrlog
            def connect(client_class):
                path = {str(self.config_path)!r}
                return client_class.connect(path, timeout={TIMEOUT}, connect_timeout={TIMEOUT})
        """
        source = textwrap.dedent(prelude) + textwrap.dedent(script)
        command = [sys.executable, "-W", "ignore::DeprecationWarning", "-c", source]
        result = subprocess.run(command, capture_output=True, text=True, cwd="/")
        assert (result.returncode, result.stderr) == (0, "")
        return result.stdout


@contextlib.contextmanager
def run_deployment(executable, directory, group_names):
    """Run a deployment of one node with the given groups, and yield its configuration's path."""
    config_path = directory / "cluster.toml"
    location = f"--node={_host}:{next(_ports)}"
    subprocess.run([executable, "deployment", "init", directory, location], check=True)
    environment = {**os.environ, "VSRLOG_TIMEOUT_MS": str(int(TIMEOUT * 1000))}
    config_option = f"--config={config_path}"
    node = subprocess.Popen([executable, "node", "start", config_option, "--node=0"])
    try:
        command = [executable, "group", "create", config_option, "--replica-count=1", *group_names]
        subprocess.run(command, check=True, env=environment)
        yield config_path
    finally:
        node.kill()
        node.wait()
