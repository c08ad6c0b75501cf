"""The power fails while an embedded store rewrites `state.header`, whose last block then stays unreadable until it is overwritten.

The store itself is intact, so the replica should restart. The file system is ext4 on a loop device, whose image a FUSE
server supplies. CONTROL=1 leaves random bytes in that block instead. BLOCK=0 selects the first block of the file.
"""

import errno
import fcntl
import json
import os
import struct
import subprocess
import threading

from write_fault_cluster import IS_CONTROL, Cluster, ProductFault, join_path, run_test, wait_until

BLOCK_SIZE, IMAGE_SIZE, FIBMAP = 4096, 512 << 20, 1
FORGET, GETATTR, OPEN, READ, WRITE, INIT, INTERRUPT, BATCH_FORGET = 2, 3, 14, 15, 16, 26, 36, 42
RELEASE, FSYNC, FLUSH = 18, 20, 25
SCAN = json.dumps({"Scan": {"owner": 1, "first": 0, "end": 1 << 30}})


class Device:
    """Serves one file. The power fails at the next write to `armed_offset`."""

    def __init__(self, image_path, mount_path):
        self.image = os.open(image_path, os.O_RDWR)
        self.armed_offset = self.unreadable_offset = None
        self.has_power = True
        self.channel = os.open("/dev/fuse", os.O_RDWR)
        options = f"fd={self.channel},rootmode=100600,user_id=0,group_id=0"
        command = ["mount", "-i", "-c", "-t", "fuse", "-o", options, "device", mount_path]
        threading.Thread(target=self.serve_requests, daemon=True).start()
        subprocess.run(command, check=True, pass_fds=[self.channel])

    def serve_requests(self):
        while True:
            try:
                request = os.read(self.channel, 1 << 20)
            except PermissionError:
                # The file system is not mounted yet.
                continue
            except OSError:
                return
            opcode, request_id = struct.unpack_from("I", request, 4)[0], request[8:16]
            if opcode not in (FORGET, INTERRUPT, BATCH_FORGET):
                error, body = self.handle_request(opcode, request[40:])
                os.write(
                    self.channel, struct.pack("Ii", 16 + len(body), -error) + request_id + body
                )

    def handle_request(self, opcode, body):
        if opcode == INIT:
            return 0, struct.pack("4I2HI", 7, 31, 0, 1 << 5, 0, 0, 128 << 10).ljust(64, b"\0")
        if opcode == GETATTR:
            attributes = struct.pack("6Q5I", 1, IMAGE_SIZE, 0, 0, 0, 0, 0, 0, 0, 0o100600, 1)
            return 0, (bytes(16) + attributes).ljust(104, b"\0")
        if opcode == OPEN:
            return 0, struct.pack("QII", 0, 1, 0)
        if opcode in (READ, WRITE):
            offset, size = struct.unpack_from("QI", body, 8)
            offsets = range(offset, offset + size, 512)
            if opcode == WRITE:
                return self.write_bytes(offsets, body[40:])
            if self.unreadable_offset in offsets:
                return errno.EIO, b""
            return 0, os.pread(self.image, size, offset)
        return 0 if opcode in (RELEASE, FSYNC, FLUSH) else errno.ENOSYS, b""

    def write_bytes(self, offsets, data):
        if self.has_power and self.armed_offset in offsets:
            os.pwrite(self.image, os.urandom(BLOCK_SIZE), self.armed_offset)
            self.unreadable_offset = None if IS_CONTROL else self.armed_offset
            self.has_power, self.armed_offset = False, None
        if not self.has_power:
            return errno.EIO, b""
        if self.unreadable_offset in offsets:
            self.unreadable_offset = None
        return 0, struct.pack("II", os.pwrite(self.image, data, offsets.start), 0)


def run_shell(command):
    subprocess.run(command, shell=True, check=True, cwd=join_path())


def find_device_offset(path, block_index):
    with open(path, "rb") as file:
        result = fcntl.ioctl(file, FIBMAP, struct.pack("i", block_index))
    return struct.unpack("i", result)[0] * BLOCK_SIZE


def put_values(cluster, first):
    request = {"Put": {"owner": 1, "first": first, "count": 100, "step": 1, "size": 1000}}
    result = cluster.run_command("submit", json.dumps(request), "--timeout-ms", 3000, check=False)
    return 100 * (result.returncode == 0)


def try_checkpoint(cluster):
    """Requests a checkpoint, and returns whether one has the whole log. The replica may have saved that by itself."""
    cluster.run_command("checkpoint", check=False)
    statuses = cluster.list_statuses()
    # The last entry is the digest of that checkpoint.
    return any(
        status["checkpoint"]["head"]["op"] + 1 == status["head"]["op"] for status in statuses
    )


def check_restart():
    run_shell(
        f"mkdir pool disk && touch device && mount -t tmpfs tmpfs pool && truncate -s {IMAGE_SIZE} pool/image"
        " && mkfs.ext4 -q -b 4096 -N 4096 -J size=16 -E lazy_itable_init=0 pool/image"
    )
    device = Device(join_path("pool", "image"), join_path("device"))
    run_shell("mount -o loop device disk")
    os.environ["EXTRA_TOML"] = "segment_size_mib = 2"
    cluster = Cluster(program=os.path.join(os.environ["EXAMPLE_DIR"], "store_service"))
    cluster.directory = cluster.environment["VSRLOG_CONFIG"] = join_path("disk", "cluster")
    cluster.config_path = join_path("disk", "cluster", "cluster.toml")
    try:
        cluster.create_files(1).start_replicas([0]).wait_until_ready()
        value_count = 0
        for _ in range(3):
            value_count += put_values(cluster, value_count)
            wait_until(lambda: try_checkpoint(cluster), 60, "no checkpoint has the whole log")
        run_shell("sync -f disk")
        path = os.path.join(cluster.get_data_directory(0), "store", "state.header")
        last_index = (os.path.getsize(path) - 1) // BLOCK_SIZE
        device.armed_offset = find_device_offset(path, int(os.environ.get("BLOCK", last_index)))
        while device.has_power:
            value_count += put_values(cluster, value_count)
            cluster.run_command("checkpoint", "--timeout-ms", 2000, check=False)
        cluster.cut_power()
        run_shell("umount disk")
        device.has_power = True
        run_shell("mount -o loop device disk")
        for _ in range(3):
            cluster.start_replica(0)
            wait_until(
                lambda: not cluster.is_running(0) or cluster.get_status().get("is_serving"), 30
            )
            result = cluster.run_command("read", SCAN, "--timeout-ms", 3000, check=False)
            if result.returncode == 0:
                if json.loads(result.stdout)[0] < value_count:
                    raise ProductFault(f"expected {value_count} values, got {result.stdout}")
                return f"it has {value_count} values"
            cluster.stop_replicas([0])
        error = cluster.read_log(0).splitlines()[-1]
        os.remove(path)
        is_serving = bool(cluster.start_replicas([0]).is_serving(20))
        raise ProductFault(f"each start fails: {error}; without that file, is_serving={is_serving}")
    finally:
        cluster.stop_replicas(cluster.replicas)
        run_shell("umount disk; sleep 1; umount -l device pool")


run_test(check_restart, "a replica that serves every acknowledged value")
