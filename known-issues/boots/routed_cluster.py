"""Runs unchanged replicas in one network namespace each, routed through this process's one."""

import ctypes
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
import traceback
import urllib.error
import urllib.request
from pathlib import Path

PORT = 7000
LIBC = ctypes.CDLL(None)
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def enter_namespaces():
    if not os.environ.get("IN_TEST_NAMESPACE"):
        os.environ["IN_TEST_NAMESPACE"] = "1"
        os.execvp("unshare", ["unshare", "-n", "-m", sys.executable, *sys.argv])


def run_shell(command):
    subprocess.run(command, shell=True, check=True)


def set_parent_death_signal():
    LIBC.prctl(1, signal.SIGKILL)


def wait_until(predicate, timeout_s):
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()) and time.monotonic() < deadline:
        time.sleep(0.05)
    return result


def get_address(node):
    return f"10.0.{node}.2:{PORT}"


class Cluster:
    """Node N has the address 10.0.N.2. Initial replica N runs on node N."""

    def __init__(self, zones, settings="", program="vsrlog", log_directory=None):
        self.binary = os.path.realpath(f"{os.environ['BIN_DIR']}/{program}")
        self.directory = tempfile.mkdtemp()
        self.log_directory = log_directory or self.directory
        self.namespaces, self.processes, self.children = {}, {}, []
        self.nodes = {replica: replica for replica in range(len(zones))}
        run_shell(f"mount -t tmpfs -o size=5g tmpfs {self.directory} && ip link set lo up")
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        self.config_path = f"{self.directory}/cluster/cluster.toml"
        locations = " ".join(
            f"--replica {get_address(node)},zone={zone}" for node, zone in enumerate(zones)
        )
        for node in self.nodes:
            self.get_prefix(node)
        run_shell(f"{self.binary} init {self.directory}/cluster {locations} >/dev/null")
        with open(self.config_path, "a") as file:
            file.write(f"\n{settings}\n")

    def get_prefix(self, node):
        """Returns the command prefix for `node`, and creates its namespace if it has none."""
        if node is None:
            return []
        if node not in self.namespaces:
            process = subprocess.Popen(
                ["unshare", "-n", "sh", "-c", "echo; exec sleep 900"],
                stdout=subprocess.PIPE,
                preexec_fn=set_parent_death_signal,
            )
            process.stdout.readline()
            self.children.append(process)
            self.namespaces[node] = process.pid
            run_shell(
                f"ip link add name node{node} type veth peer name eth0 netns {process.pid} && "
                f"ip address add 10.0.{node}.1/24 dev node{node} && ip link set node{node} up && "
                f"nsenter -n -t {process.pid} sh -ec 'ip link set lo up; ip link set eth0 up; "
                f"ip address add 10.0.{node}.2/24 dev eth0; ip route add default via 10.0.{node}.1'"
            )
        return ["nsenter", "-n", "-t", str(self.namespaces[node])]

    def drop_links(self, links):
        """Drops the packets of each (source node, target node) in `links`, and no others."""
        rules = "".join(f"ip saddr 10.0.{a}.2 ip daddr 10.0.{b}.2 drop\n" for a, b in links)
        text = (
            "flush ruleset\ntable ip faults {\nchain links {\n"
            f"type filter hook forward priority 0;\n{rules}}}\n}}\n"
        )
        subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)

    def get_data_directory(self, replica):
        return f"{self.directory}/cluster/replica-{replica}"

    def start_replica(self, replica, wrapper=(), config_path=None):
        command = [self.binary, "start", "-c", config_path or self.config_path, "-r", str(replica)]
        command += ["--http-address", get_address(self.nodes[replica])]
        with open(f"{self.log_directory}/replica-{replica}.log", "a") as log:
            self.processes[replica] = subprocess.Popen(
                [*self.get_prefix(self.nodes[replica]), *wrapper, *command],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                preexec_fn=set_parent_death_signal,
            )

    def start_replicas(self):
        for replica in self.nodes:
            self.start_replica(replica)
        assert self.wait_until_ready(60), self.run_command("status").stdout

    def stop_replica(self, replica, signal_number=signal.SIGKILL):
        process = self.processes.pop(replica)
        process.send_signal(signal_number)
        return process.wait(30)

    def read_log(self, replica):
        return Path(f"{self.log_directory}/replica-{replica}.log").read_text()

    def get_readiness(self, replica):
        """Returns None for a ready replica, or else the reason."""
        try:
            HTTP.open(f"http://{get_address(self.nodes[replica])}/ready", timeout=1).read()
        except urllib.error.HTTPError as error:
            return error.read().decode().strip()
        except OSError as error:
            return str(error)

    def get_metrics(self, replica):
        url = f"http://{get_address(self.nodes[replica])}/metrics"
        try:
            text = HTTP.open(url, timeout=0.3).read().decode()
        except OSError:
            return {}
        return {name: float(value) for name, value in re.findall(r"(?m)^vsrlog_(\w+) (\S+)$", text)}

    def find_primary(self, replicas=None):
        metrics = {replica: self.get_metrics(replica) for replica in replicas or self.processes}
        views = [(it["view"], replica) for replica, it in metrics.items() if it.get("primary")]
        return max(views)[1] if views else None

    def wait_until_ready(self, timeout_s, replicas=None):
        return wait_until(
            lambda: not any(map(self.get_readiness, replicas or self.processes)), timeout_s
        )

    def start_command(self, *arguments, node=None, config_path=None):
        process = subprocess.Popen(
            [*self.get_prefix(node), self.binary, *map(str, arguments)],
            env={**os.environ, "VSRLOG_CONFIG": config_path or self.config_path},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            preexec_fn=set_parent_death_signal,
        )
        self.children.append(process)
        return process

    def run_command(self, *arguments, input_text="", timeout_s=60, **options):
        process = self.start_command(*arguments, **options)
        output = process.communicate(input_text, timeout_s)[0]
        return subprocess.CompletedProcess(arguments, process.returncode, output)

    def check_command(self, *arguments, **options):
        result = self.run_command(*arguments, **options)
        assert result.returncode == 0, result
        return result.stdout

    def find_configured_id(self, node):
        replicas = tomllib.loads(Path(self.config_path).read_text())["replicas"]
        for replica, entry in enumerate(replicas):
            if entry.get("address") == get_address(node) and not entry.get("is_removed"):
                return replica

    def add_member(self, node, *arguments):
        """Runs `member` with `arguments` and the address of `node`, and starts the new replica."""
        self.get_prefix(node)
        process = self.start_command("member", *arguments, get_address(node))
        line = process.stdout.readline()
        match = re.match(r"Replica (\d+) is a member", line)
        assert match, line
        replica = int(match[1])
        self.nodes[replica] = node
        self.start_replica(replica)
        output = process.communicate(timeout=60)[0]
        assert process.returncode == 0, output
        return replica

    def __enter__(self):
        return self

    def __exit__(self, *_exception):
        for process in [*self.processes.values(), *self.children]:
            process.kill()
            process.wait()
        subprocess.run(["umount", "-R", "-l", self.directory])
        shutil.rmtree(self.directory, ignore_errors=True)


def list_links(sources, targets):
    """Returns the links in both directions between the nodes `sources` and `targets`."""
    return [link for a in sources for b in targets if a != b for link in ((a, b), (b, a))]


def run_reproduction(function):
    """Exits with 0 if `function` returns None, 1 if it returns a failure, and 2 if it raises."""
    enter_namespaces()
    try:
        failure = function(os.environ.get("CONTROL") == "1")
    except Exception:
        print("SETUP ERROR:", traceback.format_exc(), flush=True)
        os._exit(2)
    print(f"FAIL: {failure}" if failure else "PASS", flush=True)
    os._exit(1 if failure else 0)


def start_with_write_delay(cluster):
    """Starts the replicas with slow_writes.c, and returns the path of its control file."""
    library_path, delay_path = f"{cluster.directory}/slow_writes.so", f"{cluster.directory}/delay"
    run_shell(f"cc -O2 -shared -fPIC -o {library_path} {Path(__file__).with_name('slow_writes.c')}")
    wrapper = ["env", f"LD_PRELOAD={library_path}", f"WRITE_DELAY_FILE={delay_path}"]
    for replica in cluster.nodes:
        cluster.start_replica(replica, wrapper)
    assert cluster.wait_until_ready(60), cluster.run_command("status").stdout
    return Path(delay_path)
