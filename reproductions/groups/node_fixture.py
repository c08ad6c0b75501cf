"""A deployment in a temporary directory, with one configuration file for each node."""

import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path

IS_CONTROL = os.environ.get("CONTROL") == "1"
BASE_PORT = int(os.environ.get("BASE_PORT", 27200))
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def wait_until(predicate, timeout_s, interval_s=0.1):
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()) and time.monotonic() < deadline:
        time.sleep(interval_s)
    return result


class Deployment:
    def __init__(self, node_count=3, zone_count=None, program="vsrlog"):
        self.root, self.nodes, self.node_count = Path(tempfile.mkdtemp()), {}, node_count
        self.program = f"{os.environ['BIN_DIR']}/{program}"
        self.directory = self.root / "deployment"
        self.config_path = self.directory / "cluster.toml"
        self.log_directory = Path(os.environ.get("LOG_DIRECTORY") or self.root)
        self.log_directory.mkdir(exist_ok=True)
        zone_count = zone_count or (3 if node_count >= 3 else 1)
        self.run_checked(
            *["deployment", "init", self.directory, "--node-count", node_count],
            *["--zone-count", zone_count, "--base-port", BASE_PORT],
        )

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.stop_nodes()
        shutil.rmtree(self.root, ignore_errors=True)

    def edit_config(self, pattern, replacement):
        self.config_path.write_text(re.sub(pattern, replacement, self.config_path.read_text()))

    def run_command(self, *arguments, config_path=None, **options):
        return subprocess.run(
            [self.program, *map(str, arguments)],
            env={**os.environ, "VSRLOG_CONFIG": str(config_path or self.config_path)},
            capture_output=True,
            text=True,
            **{"timeout": 120, **options},
        )

    def run_checked(self, *arguments, **options):
        result = self.run_command(*arguments, **options)
        if result.returncode:
            raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stderr}")
        return result.stdout

    def get_runtime_directory(self, node):
        return self.root / f"runtime-{node}"

    def start_nodes(self, nodes=None, *options):
        for node in range(self.node_count) if nodes is None else nodes:
            path = self.directory / f"node-{node}.toml"
            self.get_runtime_directory(node).mkdir(exist_ok=True)
            setting = f'[storage]\nruntime_directory = "{self.get_runtime_directory(node)}"'
            path.write_text(self.config_path.read_text().replace("[storage]", setting))
            with open(self.log_directory / f"node-{node}.log", "a") as log:
                command = [self.program, "node", "start", "-c", path, "-n", str(node), *options]
                self.nodes[node] = subprocess.Popen(command, stdout=log, stderr=log)

    def stop_nodes(self, nodes=None, signal_number=signal.SIGKILL):
        processes = [self.nodes.pop(node) for node in list(self.nodes if nodes is None else nodes)]
        for process in processes:
            process.send_signal(signal_number)
        for process in processes:
            process.wait()

    def get_unready_reason(self, node):
        try:
            OPENER.open(f"http://127.0.0.1:{BASE_PORT + node}/ready", timeout=3).read()
        except OSError as error:
            return error.read().decode() if hasattr(error, "read") else str(error)

    def wait_until_ready(self, timeout_s=60):
        if not wait_until(lambda: not any(map(self.get_unready_reason, self.nodes)), timeout_s):
            reasons = {node: self.get_unready_reason(node) for node in self.nodes}
            raise RuntimeError(f"not ready after {timeout_s} s: {reasons}")

    def list_groups(self):
        lines = self.run_command("group", "list", "--json").stdout.splitlines()
        return {group["name"]: group for group in map(json.loads, lines)}
