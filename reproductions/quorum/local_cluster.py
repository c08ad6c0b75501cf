"""Runs unchanged replicas on loopback, with their files in TMPDIR."""

import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.request

sys.path.append(os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "common"))
from preconditions import allocate_ports

HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class SetupError(Exception):
    pass


def wait_until(predicate, timeout_s):
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()) and time.monotonic() < deadline:
        time.sleep(0.05)
    return result


class Cluster:
    def __init__(self, replica_count=3, program="vsrlog"):
        self.binary = os.path.join(os.environ["BIN_DIR"], program)
        self.root = tempfile.mkdtemp()
        self.directory = f"{self.root}/cluster"
        self.config_path = f"{self.directory}/cluster.toml"
        self.replicas, self.ports, self.processes = (
            list(range(replica_count)),
            allocate_ports(15),
            {},
        )
        self.locations = [
            f"--replica=127.0.0.1:{self.ports[replica]},zone={replica % 3}"
            for replica in self.replicas
        ]

    def run_command(self, *arguments, is_required=True, config_path=None, **options):
        result = subprocess.run(
            [self.binary, *map(str, arguments)],
            env={**os.environ, "VSRLOG_CONFIG": config_path or self.config_path},
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            timeout=90,
            **options,
        )
        if is_required and result.returncode:
            raise SetupError(f"{arguments} exited with {result.returncode}: {result.stdout}")
        return result

    def append_settings(self, text="[storage]\nsegment_size_mib = 4"):
        with open(self.config_path, "a") as file:
            file.write(f"\n{text}\n")

    def copy_config(self, name, has_cluster_id=True):
        text = open(self.config_path).read()
        with open(f"{self.directory}/{name}", "w") as file:
            file.write(text if has_cluster_id else re.sub(r"(?m)^cluster_id.*\n", "", text))
        return f"{self.directory}/{name}"

    def get_data_directory(self, replica):
        return f"{self.directory}/replica-{replica}"

    def start_replica(self, replica, *arguments, config_path=None, **options):
        with open(f"{self.root}/replica-{replica}.log", "a") as log:
            command = [
                self.binary,
                "start",
                "-c",
                config_path or self.config_path,
                "-r",
                str(replica),
                *arguments,
            ]
            self.processes[replica] = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, **options
            )

    def stop_replicas(self, replicas, signal_number=signal.SIGKILL):
        processes = [self.processes.pop(replica) for replica in list(replicas)]
        for process in processes:
            process.send_signal(signal_number)
        return [process.wait(30) for process in processes]

    def read_log(self, replica):
        return open(f"{self.root}/replica-{replica}.log").read()

    def fetch_page(self, replica, path):
        try:
            return 200, HTTP.open(
                f"http://127.0.0.1:{self.ports[replica]}/{path}", timeout=1
            ).read().decode()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode().strip()
        except OSError as error:
            return 0, str(error)

    def get_metrics(self, replica):
        return {
            name: float(value)
            for name, value in re.findall(
                r"(?m)^vsrlog_(\w+) (\S+)$", self.fetch_page(replica, "metrics")[1]
            )
        }

    def find_primary(self):
        return next(
            (replica for replica in self.processes if self.get_metrics(replica).get("primary")),
            None,
        )

    def wait_until_ready(self, timeout_s=30, replicas=None):
        return wait_until(
            lambda: all(
                self.fetch_page(replica, "ready")[0] == 200
                for replica in replicas or self.processes
            ),
            timeout_s,
        )

    def require_ready(self, replicas=None):
        if not self.wait_until_ready(40, replicas):
            raise SetupError("the replicas are not ready after 40 s:\n" + self.describe_status())

    def describe_status(self):
        return self.run_command("status", is_required=False).stdout

    def __enter__(self):
        return self

    def __exit__(self, *_exception):
        self.stop_replicas(self.processes)
        shutil.rmtree(self.root, ignore_errors=True)


def run_reproduction(function):
    """`function(is_control)` returns (has_failed, message). The exit code is 1 for a failure, and 2 for an exception."""
    try:
        has_failed, message = function(os.environ.get("CONTROL") == "1")
    except BaseException:
        print("SETUP ERROR:", traceback.format_exc(), flush=True)
        os._exit(2)
    print("FAIL:" if has_failed else "PASS:", message, flush=True)
    os._exit(int(has_failed))
