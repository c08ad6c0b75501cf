"""Shared fixture. It starts only loopback processes, on unused ports."""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback

sys.path.append(os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "common"))
from preconditions import allocate_ports, move_primary

IS_CONTROL = os.environ.get("CONTROL") == "1"
BINARY_DIRECTORY = os.path.realpath(os.environ.get("BIN_DIR", "target/release"))
work_directory = tempfile.mkdtemp()
processes = []


class SetupError(Exception):
    pass


class ProductFault(Exception):
    pass


def join_path(*names):
    return os.path.join(work_directory, *names)


def find_program(name):
    for path in (
        os.path.join(BINARY_DIRECTORY, name),
        os.path.join(BINARY_DIRECTORY, "examples", name),
    ):
        if os.path.exists(path):
            return path
    raise SetupError(f"{name} is in neither BIN_DIR nor BIN_DIR/examples")


def wait_until(condition, timeout_s, description=None):
    """Return the condition's value. At the timeout, raise SetupError if description is given."""
    deadline = time.monotonic() + timeout_s
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(0.1)
    if not value and description:
        raise SetupError(f"timeout after {timeout_s} s: {description}")
    return value


def find_base_port(port_count):
    return allocate_ports(port_count)[0]


class Cluster:
    def __init__(self, name="cluster", program="vsrlog", **environment):
        self.name, self.program, self.directory = name, find_program(program), join_path(name)
        self.config_path = os.path.join(self.directory, "cluster.toml")
        self.environment = {**os.environ, "VSRLOG_CONFIG": self.directory, **environment}
        self.replicas = {}

    def create_files(self, replica_count, *arguments, toml=""):
        """Run `init`, and append toml and $EXTRA_TOML to the configuration."""
        base_port = find_base_port(replica_count)
        self.run_command(
            "init",
            self.directory,
            "--replica-count",
            replica_count,
            "--base-port",
            base_port,
            *arguments,
        )
        with open(self.config_path, "a") as file:
            file.write(f"\n{toml}\n{os.environ.get('EXTRA_TOML', '')}\n")
        return self

    def run_command(self, *arguments, stdin="", check=True, **environment):
        result = subprocess.run(
            [self.program, *map(str, arguments)],
            input=stdin,
            capture_output=True,
            text=True,
            errors="replace",
            timeout=120,
            env={**self.environment, **environment},
        )
        result.text = (result.stdout + result.stderr).strip().replace(work_directory + "/", "")
        if check and result.returncode != 0:
            raise SetupError(f"{arguments} exited with {result.returncode}: {result.text[-1500:]}")
        return result

    def get_data_directory(self, replica):
        return os.path.join(self.directory, f"replica-{replica}")

    def read_log(self, replica):
        with open(join_path(f"{self.name}-{replica}.log")) as file:
            return file.read()

    def start_replica(self, replica, *arguments, **environment):
        with open(join_path(f"{self.name}-{replica}.log"), "a") as log:
            process = subprocess.Popen(
                [self.program, "start", "--no-http", "--replica", str(replica), *arguments],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env={**self.environment, **environment},
            )
        processes.append(process)
        self.replicas[replica] = process

    def start_replicas(self, replicas):
        for replica in replicas:
            self.start_replica(replica)
        return self

    def stop_replicas(self, replicas, signal_number=signal.SIGKILL):
        stopped = [self.replicas.pop(replica) for replica in list(replicas)]
        for process in stopped:
            process.send_signal(signal_number)
        for process in stopped:
            process.wait()

    def is_running(self, replica):
        return replica in self.replicas and self.replicas[replica].poll() is None

    def wait_until_ready(self):
        self.run_command("status", "--wait-s", 60)
        return self

    def get_status(self):
        return json.loads(self.run_command("status", "--json", check=False).stdout or "{}")

    def print_status(self):
        print(self.run_command("status", check=False).text, flush=True)

    def list_statuses(self):
        return [row["status"] for row in self.get_status().get("replicas", []) if row["status"]]

    def find_primary(self):
        def list_primaries():
            replicas = self.get_status().get("replicas", [])
            return [
                index
                for index, row in enumerate(replicas)
                if (row["status"] or {}).get("role") == "primary"
            ]

        return wait_until(list_primaries, 30, "no replica is the primary")[0]

    def move_primary(self, replica):
        move_primary(lambda *arguments: self.run_command(*arguments, check=False), replica)

    def take_checkpoint(self):
        """Wait until every running replica of a typed service has saved a new checkpoint."""

        def list_checkpoint_ops():
            return [status["checkpoint"]["head"]["op"] for status in self.list_statuses()]

        previous_op = max(list_checkpoint_ops())
        self.run_command("checkpoint", check=False)
        wait_until(
            lambda: min(list_checkpoint_ops(), default=0) > previous_op, 60, "no new checkpoint"
        )

    def read_from(self, replica, query="null", **environment):
        """Return the answer to a linearizable read of a typed service, or None if the read fails."""
        if not self.is_running(replica):
            return None
        result = self.run_command("read", query, replica, check=False, **environment)
        return result.stdout.strip() or None

    def try_append(self, record, timeout_s):
        """Return whether the plain log acknowledges record within timeout_s."""
        return (
            self.run_command(
                "append", record, "--timeout-ms", 1000 * timeout_s, check=False
            ).returncode
            == 0
        )


def run_test(test):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    exit_code = 2
    try:
        test()
        print("PASS")
        exit_code = 0
    except ProductFault as fault:
        print(f"FAIL: {fault}")
        exit_code = 1
    except Exception as error:
        traceback.print_exc()
        print(f"SETUP ERROR: {error}")
    finally:
        for process in processes:
            process.kill()
            process.wait()
        shutil.rmtree(work_directory, ignore_errors=True)
    sys.exit(exit_code)
