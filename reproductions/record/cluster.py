"""Runs unchanged replicas in private network and mount namespaces, joined by router.c. Requires root."""

import ctypes
import fcntl
import mmap
import os
import re
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request

sys.path.append(os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "common"))
from preconditions import move_primary

NODE_COUNT, FIRST_CLIENT, MONITOR = 32, 20, 31
LINK_FIELDS = [
    "loss_permille",
    "delay_us",
    "jitter_us",
    "duplicate_permille",
    "corrupt_permille",
    "max_bytes",
    "rate_kbit",
]
BASE_PORT = 23000
LIBC = ctypes.CDLL(None, use_errno=True)
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class SetupError(Exception):
    pass


def enter_namespaces():
    """Executes this script again in new network and mount namespaces."""
    if not os.environ.get("IN_TEST_NAMESPACE"):
        os.environ["IN_TEST_NAMESPACE"] = "1"
        os.execvp("unshare", ["unshare", "-n", "-m", sys.executable, *sys.argv])


def run_shell(command):
    if subprocess.run(command, shell=True).returncode:
        raise SetupError(f"command failed: {command}")


def set_parent_death_signal():
    LIBC.prctl(1, signal.SIGKILL)


class Cluster:
    """Replica N is node N + 1. Clients are nodes 20 to 30, and node 31 has no faults."""

    def __init__(
        self,
        program="vsrlog",
        replica_count=6,
        settings="",
        disk_mib=900,
        mtu=9000,
        zone_delay_us=0,
        log_directory=None,
        uses_ext4=False,
    ):
        self.uses_ext4, self.freezers = uses_ext4, {}
        self.binary = os.path.realpath(
            os.path.join(os.environ.get("BIN_DIR", "target/release"), program)
        )
        if not os.access(self.binary, os.X_OK):
            raise SetupError(f"{self.binary} is not built")
        self.replica_count, self.disk_mib, self.zone_delay_us = (
            replica_count,
            disk_mib,
            zone_delay_us,
        )
        self.replicas, self.processes, self.children = list(range(replica_count)), {}, []
        self.directory = tempfile.mkdtemp()
        self.log_directory = log_directory or self.directory
        run_shell(f"mount -t tmpfs tmpfs {self.directory}")
        device = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(device, 0x400454CA, struct.pack("16sH", b"tun0", 0x1001))
        commands = ["link set lo up", f"link set tun0 up mtu {mtu} txqueuelen 20000"]
        commands += [f"address add 10.0.0.{node}/32 dev tun0" for node in range(1, NODE_COUNT)]
        commands += [
            f"route add 10.1.{node}.0/24 dev tun0 src 10.0.0.{node}"
            for node in range(1, NODE_COUNT)
        ]
        subprocess.run(
            ["ip", "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True
        )
        with open(f"{self.directory}/links", "w+b") as file:
            file.truncate(32 * NODE_COUNT**2)
            self.links = mmap.mmap(file.fileno(), 0)
        self.set_links({})
        run_shell(
            f"cc -O2 -o {self.directory}/router {os.path.dirname(os.path.abspath(__file__))}/router.c"
        )
        self.children.append(
            subprocess.Popen(
                [f"{self.directory}/router", str(device), f"{self.directory}/links"],
                pass_fds=[device],
            )
        )
        self.config_directory = f"{self.directory}/cluster"
        locations = " ".join(
            f"--replica 10.1.0.{replica + 1}:{BASE_PORT + replica},zone={self.get_zone(replica + 1)},listen=10.0.0.{replica + 1}:{BASE_PORT + replica}"
            for replica in self.replicas
        )
        run_shell(f"{self.binary} init {self.config_directory} {locations} >/dev/null")
        with open(f"{self.config_directory}/cluster.toml", "a") as file:
            file.write("\n" + settings + "\n")
        text = open(f"{self.config_directory}/cluster.toml").read()
        directories = map(self.get_data_directory, self.replicas)
        text = re.sub(r"(?m)^data_directory.*\n", "", text)
        text = re.sub(
            r"(?m)^\[\[replicas\]\]\n",
            lambda match: f'{match[0]}data_directory = "{next(directories)}"\n',
            text,
        )
        for node in range(1, NODE_COUNT):
            with open(self.get_config_path(node), "w") as file:
                file.write(text.replace("10.1.0.", f"10.1.{node}."))
        for replica in self.replicas:
            disk = self.get_disk(replica)
            mount = f"mount -t tmpfs -o size={disk_mib}m tmpfs {disk}"
            if uses_ext4:
                mount = f"truncate -s {disk_mib}M {disk}.image && mkfs.ext4 -q -m 0 -b 4096 {disk}.image && mount -o loop,discard {disk}.image {disk}"
            run_shell(
                f"mkdir {disk} && {mount} && mv {self.config_directory}/replica-{replica} {disk}/data"
            )

    def get_zone(self, node):
        return node % 3 if node >= FIRST_CLIENT else (node - 1) * 3 // max(self.replica_count, 3)

    def get_config_path(self, node=MONITOR):
        return f"{self.config_directory}/node-{node}.toml"

    def get_disk(self, replica):
        return f"{self.directory}/disk-{replica}"

    def get_data_directory(self, replica):
        return f"{self.get_disk(replica)}/data"

    def set_links(self, faults):
        """`faults` maps (source node, target node) to values of LINK_FIELDS. Other links become healthy."""
        for source in range(1, NODE_COUNT):
            for target in range(1, NODE_COUNT):
                fields = {
                    "delay_us": self.zone_delay_us
                    * (self.get_zone(source) != self.get_zone(target)),
                    **faults.get((source, target), {}),
                }
                offset = 32 * (source * NODE_COUNT + target)
                self.links[offset : offset + 28] = struct.pack(
                    "7I", *(fields.get(name, 0) for name in LINK_FIELDS)
                )

    def start_replica(self, replica):
        with open(f"{self.log_directory}/replica-{replica}.log", "a") as log:
            self.processes[replica] = subprocess.Popen(
                [self.binary, "start", "-c", self.get_config_path(replica + 1), "-r", str(replica)],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                preexec_fn=set_parent_death_signal,
            )

    def start_replicas(self):
        for replica in self.replicas:
            self.start_replica(replica)
        if not self.wait_until_ready(60):
            raise SetupError(
                "the cluster is not ready after 60 s:\n"
                + self.describe_status()
                + open(f"{self.log_directory}/replica-0.log").read()[-600:]
            )

    def stop_replica(self, replica, signal_number=signal.SIGKILL):
        """Returns the exit code, or None if the process had to be killed after 20 s."""
        process = self.processes.pop(replica)
        process.send_signal(signal_number)
        try:
            return process.wait(20)
        except subprocess.TimeoutExpired:
            process.kill()
            process.wait()

    def fill_disk(self, replica, free_bytes=0):
        status = os.statvfs(self.get_disk(replica))
        if self.uses_ext4:
            size = max(status.f_bavail * status.f_frsize - free_bytes, 4096)
            subprocess.run(
                ["fallocate", "-l", str(size), f"{self.get_disk(replica)}/other-program"],
                stderr=subprocess.DEVNULL,
            )
            return True
        used_bytes = (status.f_blocks - status.f_bfree) * status.f_frsize
        command = [
            "mount",
            "-o",
            f"remount,size={max(used_bytes + free_bytes, 4096)}",
            self.get_disk(replica),
        ]
        return subprocess.run(command, stderr=subprocess.DEVNULL).returncode == 0

    def freeze_disk(self, replica):
        """Blocks all writes to the replica's ext4 file system, until `thaw_disk` or the end of this process."""
        command = [
            "sh",
            "-c",
            'mountpoint -q "$0" && fsfreeze -f "$0" && { echo; read line; fsfreeze -u "$0"; }',
            self.get_disk(replica),
        ]
        self.freezers[replica] = subprocess.Popen(
            command,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            start_new_session=True,
            restore_signals=False,
        )
        if not self.freezers[replica].stdout.readline():
            raise SetupError(f"cannot freeze the disk of replica {replica}")

    def thaw_disk(self, replica):
        self.freezers.pop(replica).communicate()

    def free_disk(self, replica):
        if self.uses_ext4:
            return run_shell(f"rm -f {self.get_disk(replica)}/other-program")
        run_shell(f"mount -o remount,size={self.disk_mib}m {self.get_disk(replica)}")

    def get_readiness(self, replica):
        """Returns None for a ready replica, or else the reason."""
        try:
            HTTP.open(f"http://127.0.0.1:{BASE_PORT + replica}/ready", timeout=1).read()
        except urllib.error.HTTPError as error:
            return error.read().decode().strip()
        except OSError as error:
            return str(error)

    def get_metrics(self, replica):
        try:
            text = (
                HTTP.open(f"http://127.0.0.1:{BASE_PORT + replica}/metrics", timeout=0.3)
                .read()
                .decode()
            )
        except OSError:
            return {}
        return {name: float(value) for name, value in re.findall(r"(?m)^vsrlog_(\w+) (\S+)$", text)}

    def find_primary(self, replicas=None):
        views = [
            (metrics["view"], replica)
            for replica in (self.processes if replicas is None else replicas)
            if (metrics := self.get_metrics(replica)).get("primary")
        ]
        return max(views)[1] if views else None

    def move_primary(self, replica):
        move_primary(self.run_command, replica)

    def wait_until_ready(self, timeout_s, replicas=None):
        deadline = time.monotonic() + timeout_s
        while any(self.get_readiness(replica) for replica in replicas or self.replicas):
            if time.monotonic() > deadline:
                return False
            time.sleep(0.1)
        return True

    def run_command(self, *arguments, node=MONITOR, **options):
        return subprocess.run(
            [self.binary, *map(str, arguments)],
            env={**os.environ, "VSRLOG_CONFIG": self.get_config_path(node)},
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            **options,
        )

    def describe_status(self, *arguments):
        return self.run_command("status", *arguments).stdout

    def __enter__(self):
        return self

    def __exit__(self, *_exception):
        for replica in list(self.freezers):
            self.thaw_disk(replica)
        for process in [*self.processes.values(), *self.children]:
            process.kill()
            process.wait()
        subprocess.run(["umount", "-R", "-l", self.directory])
        shutil.rmtree(self.directory, ignore_errors=True)


def run_reproduction(function):
    """Exits with 0 if `function` returns None, with 1 if it returns a failure, and with 2 if it raises."""
    enter_namespaces()
    try:
        failure = function(os.environ.get("CONTROL") == "1")
    except Exception:
        import traceback

        print("SETUP ERROR:", traceback.format_exc(), flush=True)
        os._exit(2)
    print(f"FAIL: {failure}" if failure else "PASS", flush=True)
    os._exit(1 if failure else 0)
