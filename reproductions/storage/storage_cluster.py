"""Runs real replica processes, each on a file system of its own. Requires root.

Exit codes of the scripts that use it: 0 if the product is correct, 1 for a fault, 2 for a setup error.
"""

import contextlib
import fcntl
import json
import os
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
import traceback

BINARY_DIRECTORY = os.path.realpath(os.environ.get("BIN_DIR", "target/release"))
IS_CONTROL = os.environ.get("CONTROL") == "1"
MIB = 1 << 20
FS_IOC_SHUTDOWN, SHUTDOWN_WITHOUT_LOG_FLUSH = 0x8004587D, 2
START_TIME = time.monotonic()


class ProductFault(Exception):
    """The product violated a promise."""


def log_message(*parts):
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *parts, flush=True)


def run_checked(*command):
    subprocess.run([str(part) for part in command], check=True, stdout=subprocess.DEVNULL)


def wait_until(predicate, timeout_s, interval_s=0.25):
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_s)
    return True


def run_test(test_function):
    """Runs `test_function` in a private mount namespace, and exits with its outcome."""
    if os.environ.get("HAS_MOUNT_NAMESPACE") != "1":
        os.environ["HAS_MOUNT_NAMESPACE"] = "1"
        if subprocess.run(["unshare", "-m", "true"]).returncode:
            print("SETUP ERROR: cannot create a mount namespace")
            sys.exit(2)
        os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    exit_code = 0
    try:
        test_function()
        log_message("PASS")
    except ProductFault as fault:
        log_message("FAIL:", fault)
        exit_code = 1
    except BaseException:
        traceback.print_exc()
        log_message("SETUP ERROR")
        exit_code = 2
    os._exit(exit_code)


class Cluster:
    """A context manager. `file_system` is tmpfs, ext4 or xfs; `disk_mib` is a size or a list of sizes."""

    def __init__(
        self, program, replica_count, base_port, file_system="tmpfs", disk_mib=512, settings=""
    ):
        self.binary = f"{BINARY_DIRECTORY}/{program}"
        self.replicas = list(range(replica_count))
        self.base_port = int(os.environ.get("BASE_PORT", base_port))
        self.file_system, self.settings = file_system, settings
        self.disk_mib = disk_mib if isinstance(disk_mib, list) else [disk_mib] * replica_count
        self.processes, self.frozen_replicas = {}, set()

    def __enter__(self):
        self.directory = tempfile.mkdtemp()
        run_checked("mount", "-t", "tmpfs", "-o", "size=8g", "tmpfs", self.directory)
        try:
            self.config_path = f"{self.directory}/cluster/cluster.toml"
            run_checked(
                self.binary,
                "init",
                f"{self.directory}/cluster",
                "--replica-count",
                len(self.replicas),
                "--base-port",
                self.base_port,
            )
            config = open(self.config_path).read()
            for replica in self.replicas:
                os.mkdir(self.get_mount_point(replica))
                self.format_disk(replica)
                shutil.move(
                    f"{self.directory}/cluster/replica-{replica}", self.get_data_directory(replica)
                )
                run_checked("sync", "-f", self.get_mount_point(replica))
                config = config.replace(
                    f'data_directory = "replica-{replica}"',
                    f'data_directory = "{self.get_data_directory(replica)}"',
                )
            open(self.config_path, "w").write(f"{config}\n{self.settings}\n")
        except BaseException:
            self.__exit__(None, None, None)
            raise
        return self

    def __exit__(self, error_type, *_):
        for replica in list(self.frozen_replicas):
            self.thaw_disk(replica)
        if error_type:
            self.print_diagnostics()
        self.kill_replicas(list(self.processes))
        subprocess.run(["umount", "-R", self.directory])
        os.rmdir(self.directory)

    def get_mount_point(self, replica):
        return f"{self.directory}/disk-{replica}"

    def get_data_directory(self, replica):
        return f"{self.get_mount_point(replica)}/data"

    def get_log_path(self, replica):
        return f"{self.directory}/replica-{replica}.log"

    def format_disk(self, replica):
        if self.file_system != "tmpfs":
            image = f"{self.directory}/image-{replica}"
            run_checked("truncate", "-s", f"{self.disk_mib[replica]}M", image)
            options = ["-m0", "-b4096"] if self.file_system == "ext4" else []
            run_checked(
                f"mkfs.{self.file_system}",
                "-q",
                *options,
                *os.environ.get("MKFS_OPTIONS", "").split(),
                image,
            )
        self.mount_disk(replica)

    def mount_disk(self, replica):
        if self.file_system == "tmpfs":
            source = ["-t", "tmpfs", "-o", f"size={self.disk_mib[replica]}m", "tmpfs"]
        else:
            source = ["-o", "loop", f"{self.directory}/image-{replica}"]
        run_checked("mount", *source, self.get_mount_point(replica))

    def enable_io_faults(self):
        """Makes the files `hang-N` and `read_error-N` in `self.directory` control the I/O of replica N."""
        source = os.path.join(os.path.dirname(os.path.abspath(__file__)), "io_faults.c")
        run_checked("cc", "-shared", "-fPIC", "-o", f"{self.directory}/io_faults.so", source)

    def start_replicas(self, replicas=None):
        for replica in self.replicas if replicas is None else replicas:
            environment = {}
            if os.path.exists(library := f"{self.directory}/io_faults.so"):
                environment = dict(
                    LD_PRELOAD=library,
                    HANG_FILE=f"{self.directory}/hang-{replica}",
                    READ_ERROR_FILE=f"{self.directory}/read_error-{replica}",
                )
            self.processes[replica] = subprocess.Popen(
                [self.binary, "start", "--config", self.config_path, "--replica", str(replica)],
                stdin=subprocess.DEVNULL,
                stdout=subprocess.DEVNULL,
                stderr=open(self.get_log_path(replica), "a"),
                env={**os.environ, **environment},
            )

    def kill_replicas(self, replicas, signal_number=signal.SIGKILL):
        """Returns the exit codes."""
        for replica in replicas:
            self.processes[replica].send_signal(signal_number)
        exit_codes = [self.processes[replica].wait(60) for replica in replicas]
        for replica in replicas:
            del self.processes[replica]
        return exit_codes

    def cut_power(self, replicas):
        """Shuts the file systems down without a flush, kills the processes, and mounts again."""
        descriptors = [os.open(self.get_mount_point(replica), os.O_RDONLY) for replica in replicas]
        for descriptor in descriptors:
            fcntl.ioctl(descriptor, FS_IOC_SHUTDOWN, struct.pack("I", SHUTDOWN_WITHOUT_LOG_FLUSH))
            os.close(descriptor)
        self.kill_replicas([replica for replica in replicas if replica in self.processes])
        for replica in replicas:
            run_checked("umount", self.get_mount_point(replica))
            self.mount_disk(replica)

    def freeze_disk(self, replica):
        assert self.file_system != "tmpfs" and os.path.ismount(self.get_mount_point(replica))
        run_checked("fsfreeze", "-f", self.get_mount_point(replica))
        self.frozen_replicas.add(replica)

    def thaw_disk(self, replica):
        run_checked("fsfreeze", "-u", self.get_mount_point(replica))
        self.frozen_replicas.remove(replica)

    def get_free_mib(self, replica):
        status = os.statvfs(self.get_mount_point(replica))
        return status.f_bavail * status.f_frsize / MIB

    def fill_disk(self, replica, remaining_mib=0):
        """Takes the free space once, with a file outside the data directory."""
        assert os.path.ismount(self.get_mount_point(replica))
        descriptor = os.open(f"{self.get_mount_point(replica)}/filler", os.O_CREAT | os.O_WRONLY)
        step_bytes = 16 * MIB if self.get_free_mib(replica) < 1024 else 256 * MIB
        while step_bytes >= 4096:
            try:
                if remaining_mib and self.get_free_mib(replica) - step_bytes / MIB < remaining_mib:
                    step_bytes //= 2
                    continue
                os.posix_fallocate(descriptor, os.fstat(descriptor).st_size, step_bytes)
            except OSError:
                step_bytes //= 2
        os.close(descriptor)

    def delete_filler(self, replica):
        os.unlink(f"{self.get_mount_point(replica)}/filler")

    def list_files(self, replica):
        return sorted(
            os.path.join(directory, name)
            for directory, _, names in os.walk(self.get_data_directory(replica))
            for name in names
        )

    def run_command(self, *arguments, input_bytes=None, timeout_s=120):
        """Returns the exit code, and the standard output followed by the standard error."""
        result = subprocess.run(
            [self.binary, *map(str, arguments)],
            input=input_bytes,
            capture_output=True,
            env={**os.environ, "VSRLOG_CONFIG": self.config_path},
            timeout=timeout_s,
        )
        return result.returncode, (result.stdout + result.stderr).decode(errors="replace").strip()

    def get_status(self):
        output = self.run_command("status", "--json", "--timeout-ms", 1500)[1]
        try:
            return json.JSONDecoder().raw_decode(output)[0]
        except ValueError:
            return {"is_serving": False, "replicas": []}

    def get_replica_statuses(self):
        return {row["id"]: row["status"] for row in self.get_status()["replicas"] if row["status"]}

    def find_primary(self):
        return next(
            (id for id, it in self.get_replica_statuses().items() if it["role"] == "primary"), None
        )

    def check_processes(self):
        for replica, process in self.processes.items():
            if process.poll() is not None:
                last_line = open(self.get_log_path(replica)).read().strip().rsplit("\n", 1)[-1]
                raise ProductFault(
                    f"replica {replica} exited with {process.returncode}: {last_line}"
                )

    def is_ready(self):
        """Returns whether the cluster serves, and every running replica is ready."""
        self.check_processes()
        status = self.get_status()
        return status["is_serving"] and {
            row["id"] for row in status["replicas"] if row["is_ready"]
        } >= set(self.processes)

    def wait_until_ready(self, timeout_s=60, error_type=RuntimeError):
        if not wait_until(self.is_ready, timeout_s):
            raise error_type(f"not every running replica is ready after {timeout_s} s")

    def append_records(self, size_mib, timeout_ms=10000):
        records = (b"x" * 1023 + b"\n") * int(size_mib * 1024)
        return self.run_command("append", "--timeout-ms", timeout_ms, input_bytes=records)

    def describe_usage(self, replica):
        sizes = {}
        for path in self.list_files(replica):
            kind = (
                os.path.relpath(path, self.get_data_directory(replica)).split("/")[0].split("-")[0]
            )
            with contextlib.suppress(OSError):
                sizes[kind] = sizes.get(kind, 0) + os.stat(path).st_blocks * 512
        parts = [f"{kind} {size / MIB:.1f}" for kind, size in sizes.items() if size > 65536]
        return f"replica {replica}, MiB: {', '.join(parts)}, free {self.get_free_mib(replica):.1f}"

    def print_diagnostics(self):
        print(self.run_command("status", "--timeout-ms", 2000)[1])
        for replica in self.replicas:
            print(self.describe_usage(replica))
        if output_directory := os.environ.get("LOG_DIRECTORY"):
            os.makedirs(output_directory, exist_ok=True)
            json.dump(self.get_status(), open(f"{output_directory}/status.json", "w"))
            for replica in self.replicas:
                if os.path.exists(self.get_log_path(replica)):
                    shutil.copy(self.get_log_path(replica), output_directory)
                subprocess.run(
                    ["ls", "-lsR", self.get_mount_point(replica)],
                    stdout=open(f"{output_directory}/files-{replica}", "w"),
                )
        sys.stdout.flush()
