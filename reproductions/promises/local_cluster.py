"""Runs unchanged replicas on loopback, in a private network namespace."""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import traceback
import urllib.request

sys.path.append(os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "common"))
from preconditions import move_primary


class SetupError(Exception):
    pass


class LocalCluster:
    def __init__(self, binary, directory):
        self.binary, self.directory, self.processes = binary, directory, {}
        self.config_path = f"{directory}/cluster.toml"

    def create_cluster(self, *arguments, settings=""):
        subprocess.run(
            [self.binary, "init", self.directory, *map(str, arguments)],
            check=True,
            stdout=subprocess.DEVNULL,
        )
        with open(self.config_path, "a") as file:
            file.write(f"\n{settings}\n")

    def run_command(self, *arguments, is_required=True, **options):
        result = subprocess.run(
            [self.binary, *map(str, arguments)],
            env={**os.environ, "VSRLOG_CONFIG": self.config_path},
            capture_output=True,
            text=True,
            **options,
        )
        if is_required and result.returncode:
            raise SetupError(
                f"{arguments} exited with {result.returncode}: {result.stdout[-1500:]}{result.stderr[-1500:]}"
            )
        return result

    def start_replica(self, replica, *arguments, binary=None, environment=None):
        if environment is None:
            environment = {}
        with open(self.get_log_path(replica), "a") as log:
            command = [
                "setpriv",
                "--pdeathsig=KILL",
                binary or self.binary,
                "start",
                "-c",
                self.config_path,
                "-r",
                str(replica),
                *arguments,
            ]
            self.processes[replica] = subprocess.Popen(
                command, stdout=log, stderr=log, env={**os.environ, **environment}
            )

    def start_replicas(self, replicas):
        for replica in replicas:
            self.start_replica(replica)
        self.wait_until_ready()

    def wait_until_ready(self):
        self.run_command("status", "--wait-s", 90)

    def move_primary(self, replica):
        move_primary(lambda *arguments: self.run_command(*arguments, is_required=False), replica)

    def get_log_path(self, replica):
        return f"{self.directory}/replica-{replica}.log"

    def get_status(self):
        return json.loads(self.run_command("status", "--json", is_required=False).stdout)

    def stop_replicas(self, replicas=None, signal_number=signal.SIGKILL):
        processes = [
            self.processes.pop(replica)
            for replica in list(self.processes if replicas is None else replicas)
        ]
        for process in processes:
            process.send_signal(signal_number)
        return [process.wait() for process in processes]


def read_metric(replica, name):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    text = opener.open(f"http://127.0.0.1:{7400 + replica}/metrics", timeout=5).read().decode()
    return float(re.search(rf"(?m)^{name} (\S+)$", text)[1])


def run_reproduction(function):
    """Calls function(directory, is_control). Exits with 0 if it returns None, 1 if it returns a failure, and 2 if it raises."""
    if not os.environ.get("IN_TEST_NAMESPACE"):
        os.environ["IN_TEST_NAMESPACE"] = "1"
        os.execvp("unshare", ["unshare", "-n", "-m", sys.executable, *sys.argv])
    directory = tempfile.mkdtemp()
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        failure = function(directory, os.environ.get("CONTROL") == "1")
        print(f"FAIL: {failure}" if failure else "PASS", flush=True)
        exit_code = 1 if failure else 0
    except Exception:
        print("SETUP ERROR:", traceback.format_exc(), flush=True)
        exit_code = 2
    for child in open(f"/proc/self/task/{os.getpid()}/children").read().split():
        os.kill(int(child), signal.SIGKILL)
        os.waitpid(int(child), 0)
    if not os.environ.get("KEEPS_DATA"):
        shutil.rmtree(directory, ignore_errors=True)
    os._exit(exit_code)
