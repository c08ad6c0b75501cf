"""Replicas, a supervisor and Prometheus as separate processes on loopback. Exit codes: 0 correct, 1 bug, 2 setup error."""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.error
import urllib.parse
import urllib.request
from pathlib import Path

IS_CONTROL = os.environ.get("CONTROL") == "1"
_processes, _directories, _mount_points = [], [], []
_is_exiting = threading.Event()
_opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def exit_with_setup_error(*exception):
    traceback.print_exception(*exception)
    print("SETUP ERROR", flush=True)
    os._exit(2)


sys.excepthook = exit_with_setup_error
VSRLOG = Path(os.environ["BIN_DIR"]).resolve() / "vsrlog"
FERNHOLLOW = VSRLOG.with_name("fernhollow")


class SetupError(Exception):
    """The script did not reach the step that it checks."""


def get_example_path(name):
    return Path(os.environ["EXAMPLE_DIR"]).resolve() / name


def create_work_directory(parent=None):
    _directories.append(Path(tempfile.mkdtemp(dir=parent)))
    return _directories[-1]


def start_process(command, log_path, **options):
    with open(log_path, "a") as log:
        process = subprocess.Popen(
            list(map(str, command)), stdin=subprocess.DEVNULL, stdout=log, stderr=log, **options
        )
    _processes.append(process)
    return process


def mount_volume(mount_point, size_mib):
    """Mount a new ext4 file system of `size_mib`. The caller needs root and its own mount namespace."""
    image_path = create_work_directory() / "volume.img"
    with image_path.open("wb") as image:
        image.truncate(size_mib << 20)
    mount_point.mkdir(parents=True, exist_ok=True)
    subprocess.run(["mkfs.ext4", "-q", "-m0", "-b4096", image_path], check=True)
    subprocess.run(["mount", "-o", "loop", image_path, mount_point], check=True)
    _mount_points.append(mount_point)


def wait_until(condition, timeout_s, interval_s=0.05):
    deadline = time.monotonic() + timeout_s
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(interval_s)
    return result


def fetch_url(port, path):
    """Return the status code and the body, or (0, "") if nothing answers on the loopback `port`."""
    try:
        with _opener.open(f"http://127.0.0.1:{port}{path}", timeout=5) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()
    except OSError:
        return 0, ""


class Cluster:
    """A cluster from `init --in-place`, or from a plain `init` if `is_in_place` is false."""

    def __init__(
        self,
        base_port,
        binary=VSRLOG,
        replica_count=3,
        storage="",
        settings="",
        arguments=(),
        is_in_place=True,
    ):
        self.directory, self.binary, self.base_port = (
            create_work_directory() / "cluster",
            binary,
            base_port,
        )
        self.config_path, self.replicas = self.directory / "cluster.toml", range(replica_count)
        self.processes, self.environments, self.is_in_place = {}, {}, is_in_place
        self.restart_counts = dict.fromkeys(self.replicas, 0)
        layout = ["--replica-count", replica_count, "--base-port", base_port] + [
            "--in-place"
        ] * is_in_place
        self.run_command("init", self.directory, *layout, *arguments)
        self.runtime_directory = create_work_directory("/dev/shm")
        with self.config_path.open("a") as file:
            file.write(
                f'\n[storage]\nruntime_directory = "{self.runtime_directory}"\n{storage}\n{settings}\n'
            )

    def get_environment(self, replica=None):
        return {
            **os.environ,
            "VSRLOG_CONFIG": str(self.directory),
            **self.environments.get(replica, {}),
        }

    def run_command(self, *arguments, check=True, timeout=120, binary=None, **options):
        command = list(map(str, [binary or self.binary, *arguments]))
        result = subprocess.run(
            command,
            env=self.get_environment(),
            capture_output=True,
            text=True,
            timeout=timeout,
            **options,
        )
        if check and result.returncode:
            raise SetupError(
                f"{arguments[0]} exited with {result.returncode}: {result.stdout[-2000:]}{result.stderr}"
            )
        return result

    def get_log_path(self, replica):
        return self.directory.parent / f"replica-{replica}.log"

    def start_replica(self, replica, binary=None):
        command = [binary or self.binary, "start", "--replica", replica]
        self.processes[replica] = start_process(
            command, self.get_log_path(replica), env=self.get_environment(replica)
        )

    def stop_replica(self, replica, signal_number=signal.SIGTERM):
        process = self.processes.pop(replica)
        process.send_signal(signal_number)
        process.wait(60)

    def start_replicas(self):
        for replica in self.replicas:
            self.start_replica(replica)
        if self.is_in_place and not re.search(
            r"^cluster_id", self.config_path.read_text(), re.MULTILINE
        ):
            self.run_command("bootstrap")
        self.wait_until_ready()

    def stop_replicas(self, signal_number=signal.SIGTERM):
        processes, self.processes = self.processes, {}
        for process in processes.values():
            process.send_signal(signal_number)
        for process in processes.values():
            process.wait(60)

    def supervise_replica(self, replica):
        """Apply `Restart=on-failure` and `RestartSec=1` of deploy/vsrlog@.service, for at most 10 minutes."""

        def restart_after_failures():
            deadline = time.monotonic() + 600
            while time.monotonic() < deadline and not _is_exiting.wait(0.02):
                process = self.processes.get(replica)
                if (
                    process
                    and process.poll()
                    and not _is_exiting.wait(1)
                    and replica in self.processes
                ):
                    self.restart_counts[replica] += 1
                    self.start_replica(replica)

        threading.Thread(target=restart_after_failures, daemon=True).start()

    def wait_until_ready(self):
        self.run_command("status", "--wait-s", 60)

    def is_ready(self, replica):
        return fetch_url(self.base_port + replica, "/ready")[0] == 200

    def fetch_metrics(self, replica):
        lines = fetch_url(self.base_port + replica, "/metrics")[1].splitlines()
        return {
            name: float(value)
            for name, value in (line.rsplit(" ", 1) for line in lines if line[0] != "#")
        }

    def find_primary(self):
        match = re.search(
            r"replica (\d+) is the primary", self.run_command("status", check=False).stdout
        )
        return int(match[1]) if match else None


class Prometheus:
    """Scrapes the job `vsrlog` every `interval_s`, and evaluates the unchanged deploy/alerts.yml."""

    def __init__(self, port, target_ports, interval_s=1):
        program = os.environ.get("PROMETHEUS") or shutil.which("prometheus")
        if not program:
            raise SetupError("prometheus is not on PATH, and PROMETHEUS is not set")
        self.port, self.directory = port, create_work_directory()
        self.set_targets(target_ports)
        discovery = {"files": [str(self.directory / "targets.json")], "refresh_interval": "1s"}
        config = {
            "global": {
                "scrape_interval": f"{interval_s}s",
                "evaluation_interval": f"{interval_s}s",
            },
            "rule_files": [str(Path(os.environ["CHECKOUT"]).resolve() / "deploy/alerts.yml")],
            "scrape_configs": [{"job_name": "vsrlog", "file_sd_configs": [discovery]}],
        }
        (self.directory / "prometheus.yml").write_text(json.dumps(config))
        command = [program, f"--web.listen-address=127.0.0.1:{port}"]
        start_process(command, self.directory / "log", cwd=self.directory)
        if not wait_until(lambda: len(self.run_query("up == 1")) == len(target_ports), 60, 0.5):
            raise SetupError(
                f"Prometheus does not scrape {target_ports}: {(self.directory / 'log').read_text()}"
            )

    def set_targets(self, ports):
        (self.directory / "targets.new").write_text(
            json.dumps([{"targets": [f"127.0.0.1:{port}" for port in ports]}])
        )
        (self.directory / "targets.new").rename(self.directory / "targets.json")

    def run_query(self, expression):
        code, body = fetch_url(self.port, "/api/v1/query?query=" + urllib.parse.quote(expression))
        return json.loads(body)["data"]["result"] if code == 200 else []

    def list_alerts(self, state="firing"):
        """Return the names of the alerts that have had `state` since the start."""
        rows = self.run_query(f'count_over_time(ALERTS{{alertstate="{state}"}}[1h])')
        return sorted({row["metric"]["alertname"] for row in rows})


def run_reproduction(check_behavior):
    """Exit with the code for `check_behavior`, which returns whether the product was correct, and a description."""
    try:
        is_correct, description = check_behavior()
        exit_code, line = (0, f"PASS: {description}") if is_correct else (1, f"FAIL: {description}")
    except Exception:
        traceback.print_exc()
        exit_code, line = 2, "SETUP ERROR"
    _is_exiting.set()
    time.sleep(0.1)
    for process in _processes:
        if process.poll() is None:
            process.kill()
            process.wait()
    for mount_point in reversed(_mount_points):
        subprocess.run(["umount", "--lazy", mount_point])
    for directory in _directories:
        shutil.rmtree(directory, ignore_errors=True)
    print(line, flush=True)
    os._exit(exit_code)
