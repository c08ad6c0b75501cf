"""Runs replicas on machines that are network namespaces. Bridges form the partitions."""

import os
import re
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

BRIDGE_COUNT = 5
HTTP_SCRIPT = (
    "exec 3<>/dev/tcp/127.0.0.1/7000; "
    r'printf "GET $0 HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n" >&3; cat <&3'
)


def run_shell(command):
    subprocess.run(command, shell=True, check=True)


def wait_until(predicate, timeout_s=40):
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()) and time.monotonic() < deadline:
        time.sleep(0.01)
    return result


class Cluster:
    """Machine N runs replica N. A spare machine has the addresses of the machine it replaces."""

    def __init__(self, replica_count, storage_settings=""):
        self.binary = os.path.realpath(f"{os.environ['BIN_DIR']}/vsrlog")
        self.directory = tempfile.mkdtemp()
        self.replica_ids, self.processes = [], {}
        run_shell(f"mount -t tmpfs tmpfs {self.directory}")
        for bridge in range(BRIDGE_COUNT):
            run_shell(f"ip link add name bridge{bridge} up type bridge")
        locations = " ".join(
            f"--replica 10.9.0.{it + 1}:7000,zone={it * 3 // replica_count}"
            for it in range(replica_count)
        )
        run_shell(f"{self.binary} init {self.directory}/cluster {locations} >/dev/null")
        self.config_text = Path(f"{self.directory}/cluster/cluster.toml").read_text()
        self.config_text += f"\n[storage]\nsegment_size_mib = 4\n{storage_settings}\n"
        for replica in range(replica_count):
            self.add_machine(replica)

    def add_machine(self, replica, bridge=0):
        """Returns the new machine's index. A spare machine has no data directory."""
        machine = len(self.replica_ids)
        self.replica_ids.append(replica)
        namespace = f"{self.directory}/namespace-{machine}"
        run_shell(
            f"mkdir {namespace}.run && touch {namespace} && unshare --net={namespace} true && "
            f"ip link add name port{machine} master bridge{bridge} up type veth peer name eth0 && "
            f"ip link set eth0 netns {namespace} && nsenter --net={namespace} sh -ec '"
            f"ip link set lo up; ip link set eth0 address 02:00:00:00:00:0{replica} up; "
            f"ip address add 10.9.0.{replica + 1}/24 dev eth0'"
        )
        text = self.config_text.replace(f'= "replica-{replica}"', f'= "replica-{machine}"')
        self.get_config_path(machine).write_text(f'{text}runtime_directory = "{namespace}.run"\n')
        return machine

    def get_config_path(self, machine):
        return Path(f"{self.directory}/cluster/machine-{machine}.toml")

    def wrap_command(self, machine, *command):
        return ["nsenter", f"--net={self.directory}/namespace-{machine}", *map(str, command)]

    def attach_machines(self, bridge, *machines):
        commands = "".join(f"link set port{it} master bridge{bridge}\n" for it in machines)
        subprocess.run(["ip", "-batch", "-"], input=commands, text=True, check=True)

    def start_processes(self, *machines):
        for machine in machines:
            arguments = ["-c", self.get_config_path(machine), "-r", self.replica_ids[machine]]
            with open(f"{self.directory}/{machine}.log", "a") as log:
                command = self.wrap_command(machine, self.binary, "start", *arguments)
                self.processes[machine] = subprocess.Popen(command, stdout=log, stderr=log)

    def kill_processes(self, *machines):
        for machine in machines:
            self.processes[machine].kill()
        for machine in machines:
            self.processes.pop(machine).wait()

    def read_log(self, machine):
        return Path(f"{self.directory}/{machine}.log").read_text()

    def fetch_page(self, machine, path):
        command = self.wrap_command(machine, "timeout", 2, "bash", "-c", HTTP_SCRIPT, path)
        return subprocess.run(command, capture_output=True, text=True).stdout

    def get_metrics(self, machine):
        pairs = re.findall(r"(?m)^vsrlog_(\w+) (\S+)$", self.fetch_page(machine, "/metrics"))
        return {name: float(value) for name, value in pairs}

    def wait_until_ready(self, *machines):
        is_ready = wait_until(
            lambda: all(" 200 " in self.fetch_page(it, "/ready") for it in machines)
        )
        assert is_ready, [self.fetch_page(it, "/ready") for it in machines]

    def run_command(self, machine, *arguments):
        arguments = [self.binary, *arguments, "-c", self.get_config_path(machine)]
        command = self.wrap_command(machine, *arguments)
        return subprocess.run(command, capture_output=True, text=True, timeout=60)

    def append_record(self, machine, record, timeout_ms=12000):
        """Returns a list with `record` if it is acknowledged, or else an empty list."""
        result = self.run_command(machine, "append", record, "--timeout-ms", timeout_ms)
        print(f"append {record}: {result.stdout.strip()} {result.stderr.strip()[:150]}")
        return [record] if result.returncode == 0 else []

    def check_records(self, machine, acknowledged):
        """Returns a failure if the log that `machine` reads lacks one of `acknowledged`."""
        result = self.run_command(machine, "tail", "--timeout-ms", 10000)
        records = [it for it in result.stdout.split() if len(it) < 100]
        if result.returncode == 0 and set(acknowledged) - set(records):
            return f"{acknowledged} were acknowledged, but the log is {records}"


def run_reproduction(function):
    """Exits with 0 if `function` returns None, 1 if it returns a failure, and 2 if it raises."""
    if not os.environ.get("IN_TEST_NAMESPACE"):
        os.environ["IN_TEST_NAMESPACE"] = "1"
        options = ["--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
        os.execvp("unshare", ["unshare", *options, sys.executable, "-Bu", *sys.argv])
    try:
        failure = function(os.environ.get("CONTROL") == "1")
    except Exception:
        print("SETUP ERROR:", traceback.format_exc())
        sys.exit(2)
    print(f"FAIL: {failure}" if failure else "PASS")
    sys.exit(1 if failure else 0)
