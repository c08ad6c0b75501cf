"""A fernhollow cluster or deployment on loopback, with one configuration file for each certificate."""

import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback

PROGRAM = f"{os.environ['BIN_DIR']}/fernhollow"
IS_CONTROL = os.environ.get("CONTROL") == "1"
BASE_PORT = int(os.environ.get("BASE_PORT", 28000))
STORAGE_SETTINGS = (
    "\n[storage]\nsegment_size_mib = 8\ncheckpoint_interval_mib = 4\nlog_retention_mib = 8\n"
)


def wait_until(predicate, timeout_s=60):
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"the predicate is false after {timeout_s} s")
        time.sleep(0.2)


class Installation:
    def __init__(self, root):
        self.root, self.directory, self.processes = root, f"{root}/cluster", {}
        self.program, self.is_deployment = PROGRAM, False

    @property
    def config_path(self):
        return f"{self.directory}/cluster.toml"

    def run_command(self, *arguments, certificate=None, check=False):
        config_path = self.write_config(certificate) if certificate else self.config_path
        result = subprocess.run(
            [self.program, *map(str, arguments)],
            env={**os.environ, "VSRLOG_CONFIG": config_path},
            capture_output=True,
            text=True,
            timeout=120,
        )
        if check and result.returncode:
            raise RuntimeError(f"{arguments} failed: {result.stdout}{result.stderr}")
        return result

    def create_cluster(self, settings=STORAGE_SETTINGS):
        options = ("--replica-count", 3, "--base-port", BASE_PORT)
        self.run_command("init", self.directory, *options, check=True)
        with open(self.config_path, "a") as file:
            file.write(settings)
        self.start_processes()

    def create_deployment(self):
        self.is_deployment = True
        options = ("--node-count", 3, "--zone-count", 3, "--base-port", BASE_PORT)
        self.run_command("deployment", "init", self.directory, *options, check=True)
        self.start_processes()

    def issue_certificate(self, role, name, *options):
        """Returns the stem of the certificate's files."""
        self.run_command("certificate", "issue", f"--{role}", name, *options, check=True)
        return f"{role}-{name}"

    def revoke_certificate(self, certificate, *options):
        path = f"{self.directory}/certificates/{certificate}.pem"
        return self.run_command("certificate", "revoke", path, *options, check=True)

    def write_config(self, certificate):
        """Returns the path of a configuration that presents `certificate` in both roles."""
        with open(self.config_path) as file:
            text = re.sub(
                r"certificates/(client|operator)\.", f"certificates/{certificate}.", file.read()
            )
        with open(path := f"{self.directory}/{certificate}.toml", "w") as file:
            file.write(text)
        return path

    def start_process(self, index):
        command = ["node", "start", "--node"] if self.is_deployment else ["start", "--replica"]
        with open(f"{self.root}/process-{index}.log", "a") as log:
            self.processes[index] = subprocess.Popen(
                [self.program, *command, str(index), "--config", self.config_path],
                stdout=log,
                stderr=log,
            )

    def stop_process(self, index, signal_number=signal.SIGTERM):
        process = self.processes.pop(index)
        process.send_signal(signal_number)
        process.wait()

    def start_processes(self):
        for index in range(3):
            self.start_process(index)
        if self.is_deployment:
            wait_until(lambda: self.run_command("node", "list").stdout.count("running") == 3)
        else:
            self.run_command("status", "--wait-s", 90, check=True)

    def stop_processes(self, signal_number=signal.SIGTERM):
        for process in self.processes.values():
            process.send_signal(signal_number)
        while self.processes:
            self.processes.popitem()[1].wait()


def run_reproduction(check_installation):
    """Exits with 1 if `check_installation` returns a failure message, and with 2 if it raises."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    installation = Installation(tempfile.mkdtemp())
    try:
        failure = check_installation(installation)
    except Exception:
        traceback.print_exc()
        subprocess.run(f"tail -n 8 {installation.root}/process-*.log", shell=True)
        sys.exit(2)
    finally:
        installation.stop_processes(signal.SIGKILL)
        shutil.rmtree(installation.root)
    print(f"FAIL: {failure}" if failure else "PASS")
    sys.exit(1 if failure else 0)
