"""Runs unchanged replicas on the disks of `volatile_fs.cc`. It needs g++, libfuse3 and permission to mount.

FILE_SYSTEM is strict, strict-syncfs, ext4 or xfs. Unlike the first, the second receives `syncfs`, which needs Linux 6.18.
BUILD_CACHE_DIR keeps the compiled program, and SYNC_DELAY_US is the maximal delay of a sync.
"""

import hashlib
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.request
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).absolute().parent
sys.path.append(str(SOURCE_DIRECTORY.parent / "restore"))
sys.path.append(str(SOURCE_DIRECTORY.parent / "common"))
from preconditions import allocate_ports
from support import ProductFault, find_release_binary

IS_CONTROL = os.environ.get("CONTROL") == "1"
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def wait_until(predicate, timeout_s):
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()) and time.monotonic() < deadline:
        time.sleep(0.02)
    return result


class VolatileFileSystem:
    def __init__(self, receives_syncfs: bool = False) -> None:
        self.root, self.lock, self.lost_counts = Path(tempfile.mkdtemp()), threading.Lock(), [0, 0]
        self.mount_point, self.runtime_root = self.root / "disks", self.root / "runtime"
        source = SOURCE_DIRECTORY / "volatile_fs.cc"
        binary = (
            Path(os.environ.get("BUILD_CACHE_DIR", self.root))
            / f"volatile_fs-{hashlib.sha256(source.read_bytes()).hexdigest()[:8]}"
        )
        if not binary.exists():
            flags = subprocess.check_output(
                ["pkg-config", "--cflags", "--libs", "fuse3"], text=True
            ).split()
            subprocess.check_call(["g++", "-std=c++20", "-O2", source, "-o", binary, *flags])
        self.mount_point.mkdir(), self.runtime_root.mkdir()
        subprocess.check_call(["mount", "-t", "tmpfs", "tmpfs", self.runtime_root])
        block_devices = []
        if receives_syncfs:
            (image := self.root / "unused-image").write_bytes(bytes(1 << 20))
            block_devices = subprocess.check_output(["losetup", "--find", "--show", image]).split()
        try:
            self.process = subprocess.Popen(
                [binary, self.mount_point, *block_devices],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                text=True,
            )
            self.send_command("poll")
        finally:
            for device in block_devices:
                # The kernel defers this until the unmount.
                subprocess.check_call(["losetup", "--detach", device])

    def send_command(self, *words):
        with self.lock:
            print(*words, file=self.process.stdin, flush=True)
            if not (line := self.process.stdout.readline()):
                raise RuntimeError(f"volatile_fs exited with {self.process.wait()}")
            return line.strip()

    def get_disk_path(self, disk):
        (
            (self.mount_point / disk).mkdir(exist_ok=True),
            (self.runtime_root / disk).mkdir(exist_ok=True),
        )
        return self.mount_point / disk

    def list_unsynced(self, disk):
        return [item for item in self.send_command("unsynced", disk).split("\t") if item]

    def cycle_power(self, disks, keep_probability=0, seed=0):
        """Kills the processes of `disks`, deletes their restart records, and keeps each unsynced change with `keep_probability`."""
        self.send_command("cut", *disks)
        time.sleep(0.1)
        for index, disk in enumerate(disks):
            counts = self.send_command("restore", disk, keep_probability, seed + index).split()
            self.lost_counts = [
                total + int(count) for total, count in zip(self.lost_counts, counts, strict=False)
            ]
            for path in (self.runtime_root / disk).glob("*"):
                path.unlink()

    def __enter__(self):
        return self

    def __exit__(self, *_exception):
        self.process.stdin.close(), self.process.wait(20)
        subprocess.run(["umount", "-l", self.runtime_root])
        shutil.rmtree(self.root, ignore_errors=True)


class LoopFileSystem(VolatileFileSystem):
    """Each disk is a kernel file system on a loop device, whose image loses the writes since the last flush."""

    def __init__(self, format_command):
        super().__init__()
        self.format_command, self.image_root, self.mount_point, self.disks = (
            format_command,
            self.mount_point,
            self.root / "mounts",
            set(),
        )

    def send_command(self, *words):
        if words[0] == "arm":
            # Only the writes and flushes of the images are visible, so the pattern cannot select a file.
            words = (
                *words[:2],
                words[2] * random.randint(1, 40),
                f"/({'|'.join(words[4:])})/image",
                *words[4:],
            )
        return super().send_command(*words)

    def mount_disk(self, disk):
        subprocess.check_call(
            ["mount", "-o", "loop", self.image_root / disk / "image", self.mount_point / disk]
        )

    def get_disk_path(self, disk):
        if disk not in self.disks:
            for parent in (self.image_root, self.mount_point, self.runtime_root):
                (parent / disk).mkdir(parents=True)
            image = self.image_root / disk / "image"
            image.touch(), os.truncate(image, 32 << 30)
            subprocess.check_call([*self.format_command, image])
            sync_path(image), sync_path(image.parent), self.mount_disk(disk), self.disks.add(disk)
        return self.mount_point / disk

    def cycle_power(self, disks, keep_probability=0, seed=0):
        disks = [disk for disk in disks if disk in self.disks]
        self.send_command("cut", *disks)
        for disk in disks:
            if not wait_until(
                lambda: (
                    subprocess.run(
                        ["umount", "-c", self.mount_point / disk], stderr=subprocess.DEVNULL
                    ).returncode
                    == 0
                ),
                10,
            ):
                raise RuntimeError(f"cannot unmount {disk}")
        super().cycle_power(disks, keep_probability, seed)
        for disk in disks:
            self.mount_disk(disk)

    def __exit__(self, *exception):
        for disk in self.disks:
            subprocess.run(["umount", "-c", self.mount_point / disk])
        super().__exit__(*exception)


def create_file_system(name):
    format_commands = {
        "ext4": "mkfs.ext4 -q -N 8192 -J size=16 -E nodiscard,lazy_journal_init=1",
        "xfs": "mkfs.xfs -q -K -l size=64m",
    }
    if name in format_commands:
        return LoopFileSystem(format_commands[name].split())
    return VolatileFileSystem(receives_syncfs={"strict": False, "strict-syncfs": True}[name])


def sync_path(path):
    descriptor = os.open(path, os.O_RDONLY)
    os.fsync(descriptor), os.close(descriptor)


class Cluster:
    """Replica N uses the disk `replicaN`, or `shared_disk` if the cluster's directory is on that one."""

    def __init__(
        self,
        file_system,
        program="vsrlog",
        replica_count=3,
        shared_disk=None,
        name="cluster",
        release="current",
    ):
        self.file_system, self.program, self.shared_disk, self.binary = (
            file_system,
            program,
            shared_disk,
            find_release_binary(release, program),
        )
        self.directory = (
            file_system.get_disk_path(shared_disk) if shared_disk else file_system.root
        ) / name
        self.output_directory = Path(tempfile.mkdtemp(dir=file_system.root))
        self.config_path, self.replicas, self.processes = (
            self.directory / "cluster.toml",
            list(range(replica_count)),
            {},
        )
        self.ports = allocate_ports(replica_count)
        self.locations = [
            f"--replica=127.0.0.1:{port},zone={replica % 3}"
            for replica, port in enumerate(self.ports)
        ]
        self.settings = "[protocol]\nmembership_check_ms = 0\n[storage]\nsegment_size_mib = 2\ncheckpoint_interval_mib = 1\nlog_retention_mib = 1\nmemory_limit_mib = 1024\n"

    def get_disk(self, replica):
        return self.shared_disk or f"replica{replica}"

    def get_data_directory(self, replica):
        return (
            self.directory / f"replica-{replica}"
            if self.shared_disk
            else self.file_system.mount_point / self.get_disk(replica) / "data"
        )

    def run_command(self, *arguments, is_required=True, disk=None):
        process = subprocess.Popen(
            [self.binary, *map(str, arguments)],
            env={**os.environ, "VSRLOG_CONFIG": str(self.config_path)},
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        if disk:
            self.file_system.send_command("register", disk, process.pid)
        output = process.communicate(timeout=90)[0]
        if disk:
            self.file_system.send_command("unregister", disk, process.pid)
        if is_required and process.returncode:
            raise ProductFault(
                f"{' '.join(map(str, arguments))} exited with {process.returncode}: {output}"
            )
        return process.returncode, output

    run_checked = run_command

    def initialize_cluster(self, *options):
        self.run_command("init", self.directory, *self.locations, *options)
        for replica in [] if self.shared_disk else self.replicas:
            disk_path = self.file_system.get_disk_path(self.get_disk(replica))
            if "--in-place" not in options:
                shutil.move(self.directory / f"replica-{replica}", self.get_data_directory(replica))
                for path in [disk_path, *disk_path.rglob("*")]:
                    sync_path(path)

    def write_config(self, replica):
        path, runtime_directory = (
            self.output_directory / f"replica-{replica}.toml",
            self.file_system.runtime_root / self.get_disk(replica),
        )
        if not path.exists():
            if not (self.output_directory / "certificates").exists():
                shutil.copytree(
                    self.directory / "certificates", self.output_directory / "certificates"
                )
            directories = map(self.get_data_directory, self.replicas)
            text = re.sub(
                r"(?m)^\[\[replicas\]\]$",
                lambda match: f'{match[0]}\ndata_directory = "{next(directories)}"',
                re.sub(r"(?m)^data_directory.*\n", "", self.config_path.read_text()),
            )
            text = re.sub(r"(?m)^\[(protocol|storage)\]\n([^\[].*\n|\n)*", "", text)
            path.write_text(f'{text}\n{self.settings}runtime_directory = "{runtime_directory}"\n')
        return path

    def start_replicas(self, replicas=None):
        for replica in [
            replica for replica in replicas or self.replicas if replica not in self.processes
        ]:
            with open(self.output_directory / f"replica-{replica}.log", "a") as log:
                command = [
                    self.binary,
                    "start",
                    "-c",
                    self.write_config(replica),
                    "-r",
                    str(replica),
                ]
                self.processes[replica] = subprocess.Popen(
                    command, stdin=subprocess.DEVNULL, stdout=log, stderr=log
                )
            self.file_system.send_command(
                "register", self.get_disk(replica), self.processes[replica].pid
            )

    def stop_replicas(self, replicas=None, signal_number=signal.SIGKILL):
        processes = {
            replica: self.processes.pop(replica)
            for replica in replicas or self.replicas
            if replica in self.processes
        }
        for replica, process in processes.items():
            self.file_system.send_command("unregister", self.get_disk(replica), process.pid)
            process.send_signal(signal_number)
        return [process.wait(30) for process in processes.values()]

    def cycle_power(self, replicas=None, keep_probability=0, seed=0, other_disks=()):
        disks = sorted({*map(self.get_disk, replicas or self.replicas), *other_disks})
        self.file_system.send_command("cut", *disks)
        self.stop_replicas(replicas)
        self.file_system.cycle_power(disks, keep_probability, seed)

    def verify_replica(self, replica, is_required=True):
        return self.run_command(
            "verify", "-c", self.write_config(replica), "-r", replica, is_required=is_required
        )

    def fetch_page(self, replica, path):
        try:
            return (
                HTTP.open(f"http://127.0.0.1:{self.ports[replica]}/{path}", timeout=1)
                .read()
                .decode()
            )
        except OSError:
            return None

    def get_metrics(self, replica):
        return {
            name: float(value)
            for name, value in re.findall(
                r"(?m)^vsrlog_(\w+) (\S+)$", self.fetch_page(replica, "metrics") or ""
            )
        }

    def wait_until_ready(self, timeout_s=40):
        def has_exited():
            return any(process.poll() is not None for process in self.processes.values())

        if (
            not wait_until(
                lambda: (
                    has_exited()
                    or all(
                        self.fetch_page(replica, "ready") is not None for replica in self.processes
                    )
                ),
                timeout_s,
            )
            or has_exited()
        ):
            raise ProductFault(
                f"a replica exited or is not ready after {timeout_s} s:\n"
                + self.run_command("status", is_required=False)[1]
            )

    def read_log(self, replica):
        path = self.output_directory / f"replica-{replica}.log"
        return path.read_text() if path.exists() else ""

    def __enter__(self):
        return self

    def __exit__(self, exception_type, *_exception):
        self.stop_replicas()
        for replica in self.replicas if exception_type else []:
            print(f"log of replica {replica}:\n{self.read_log(replica)[-1800:]}")


def run_script(function, default_file_system="strict"):
    """`function(file_system)` returns the verdict or raises ProductFault. The exit code is 0, 1, or 2 for another exception."""
    try:
        with create_file_system(os.environ.get("FILE_SYSTEM", default_file_system)) as file_system:
            exit_code, message = 0, f"PASS: {function(file_system)}"
    except ProductFault as fault:
        exit_code, message = 1, f"FAIL: {fault}"
    except BaseException:
        exit_code, message = 2, f"SETUP ERROR: {traceback.format_exc()}"
    print(message, flush=True)
    os._exit(exit_code)
