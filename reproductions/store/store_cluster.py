"""A local cluster of store_service.rs, with one process for each replica."""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path


def wait_until(condition, timeout_s):
    end_time = time.monotonic() + timeout_s
    while time.monotonic() < end_time:
        if condition():
            return True
        time.sleep(0.1)
    return False


class Cluster:
    def __init__(self, replica_count=3, base_port=7400, program="store_service", **storage_options):
        self.program = os.path.join(os.environ["EXAMPLE_DIR"], program)
        self.root = Path(tempfile.mkdtemp())
        self.directory = self.root / "cluster"
        self.replica_ids = list(range(replica_count))
        self.processes, self.environment, self.storage_options = {}, {}, storage_options
        self.run_command(
            "init", self.directory, "--replica-count", replica_count, "--base-port", base_port
        )
        self.write_storage_options()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.stop_all(signal.SIGKILL)
        shutil.rmtree(self.root, ignore_errors=True)

    def write_storage_options(self):
        path = self.directory / "cluster.toml"
        section = "\n[storage]\n" + "".join(
            f"{name} = {value}\n" for name, value in self.storage_options.items()
        )
        text = path.read_text()
        path.write_text(
            text.replace("\n[storage]\n", section) if "\n[storage]\n" in text else text + section
        )

    def spawn_command(self, *arguments, **options):
        environment = {
            **os.environ,
            "VSRLOG_CONFIG": str(self.directory),
            "NO_COLOR": "1",
            **self.environment,
        }
        return subprocess.Popen(
            [self.program, *map(str, arguments)], env=environment, text=True, **options
        )

    def run_command(self, *arguments, check=True, timeout_s=90):
        process = self.spawn_command(*arguments, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        try:
            output, errors = process.communicate(timeout=timeout_s)
        except subprocess.TimeoutExpired:
            process.kill()
            output, errors = process.communicate()
        if check and process.returncode:
            raise RuntimeError(f"{arguments[0]} exited with {process.returncode}: {output}{errors}")
        return subprocess.CompletedProcess(arguments, process.returncode, output, errors)

    def start_replica(self, replica_id):
        with open(self.root / f"{replica_id}.log", "a") as log:
            self.processes[replica_id] = self.spawn_command(
                "start", "-r", replica_id, "--no-http", stdout=log, stderr=log
            )

    def start_all(self):
        for replica_id in self.replica_ids:
            self.start_replica(replica_id)

    def stop_replica(self, replica_id, signal_number=signal.SIGTERM):
        self.processes[replica_id].send_signal(signal_number)
        self.processes[replica_id].wait(40)
        del self.processes[replica_id]

    def stop_all(self, signal_number=signal.SIGTERM):
        for process in self.processes.values():
            process.send_signal(signal_number)
        for process in self.processes.values():
            process.wait(40)
        self.processes = {}

    def list_exited_replicas(self):
        return [
            replica_id
            for replica_id, process in self.processes.items()
            if process.poll() is not None
        ]

    def wait_until_ready(self, timeout_s=30, check=True):
        return self.run_command("status", "--wait-s", timeout_s, check=check).returncode == 0

    def get_status_text(self):
        result = self.run_command("status", check=False)
        return result.stdout + result.stderr

    def list_checkpoint_ops(self):
        report = json.loads(self.run_command("status", "--json", check=False).stdout)
        return [
            replica["status"]["checkpoint"]["head"]["op"]
            for replica in report["replicas"]
            if replica.get("status")
        ]

    def is_replay_refused(self):
        """Return whether each replica reports that it cannot confirm its replay."""
        report = json.loads(self.run_command("status", "--json", check=False).stdout or "{}")
        statuses = [replica["status"] or {} for replica in report.get("replicas", [])]
        kinds = {(status.get("wait_reason") or {}).get("kind") for status in statuses}
        return bool(kinds) and kinds <= {"replay_check", "outvoted"}

    def read_fees_or_refusal(self):
        """Return the first answer to `Fees` within 50 s, or None if the replicas refuse their replay that long."""
        end_time = time.monotonic() + 50
        while time.monotonic() < end_time:
            if exited_replicas := self.list_exited_replicas():
                return print(self.read_log(exited_replicas[0], 1))
            if fees := self.read_query("Fees"):
                return fees
        if not wait_until(self.is_replay_refused, 30):
            raise TimeoutError(f"neither an answer nor a refusal:\n{self.get_status_text()}")

    def check_restored_fees(self, expected_fees, **original_build):
        """Return a failure unless the running build answers expected_fees, or refuses and original_build does.

        The second start tells a refusal from a hang of the replay.
        """
        if (fees := self.read_fees_or_refusal()) is None:
            print(self.get_status_text())
            self.stop_all(signal.SIGKILL)
            self.install_build(**original_build)
            self.start_all()
            fees = self.read_fees_or_refusal()
        if fees != expected_fees:
            return f"expected the acknowledged fees {expected_fees}, and read {fees}"

    def submit_requests(self, *requests):
        return self.run_command("submit", *map(json.dumps, requests)).stdout

    def read_query(self, query, *replica_id):
        result = self.run_command("read", json.dumps(query), *replica_id, check=False)
        return json.loads(result.stdout) if result.returncode == 0 else None

    def install_build(self, **environment):
        """Use an executable file with another checksum, whose behavior `environment` selects."""
        self.program, self.environment = (
            os.path.join(os.environ["EXAMPLE_DIR"], "store_service"),
            environment,
        )
        if environment:
            self.program = shutil.copy(
                self.program, self.root / f"store_service-{time.monotonic_ns()}"
            )
            with open(self.program, "a") as file:
                file.write(json.dumps(environment))

    def get_store_directory(self, replica_id):
        return self.directory / f"replica-{replica_id}" / "store"

    def read_log(self, replica_id, line_count=6):
        lines = (self.root / f"{replica_id}.log").read_text().splitlines()[-line_count:]
        return "\n".join(f"  replica {replica_id}: {line[:420]}" for line in lines)


def create_put(owner, first, count, size, step=1):
    return {"Put": {"owner": owner, "first": first, "count": count, "step": step, "size": size}}


def create_deposit(account_id, amount):
    return {"Deposit": {"id": account_id, "amount": amount}}


def create_scan(owner):
    return {"Scan": {"owner": owner, "first": 0, "end": 2**32 - 1}}


def run_reproduction(reproduce):
    """Exit with 1 if reproduce(is_control) returns a failure, with 0 for None, and with 2 for an exception."""
    try:
        failure = reproduce(os.environ.get("CONTROL") == "1")
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(failure or "expected correct behavior, and observed it")
    sys.exit(1 if failure else 0)
