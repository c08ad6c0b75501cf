"""`force-new-cluster` must give no op a second meaning, also if a survivor has a damaged entry.


1. Three replicas commit the record `base`. `suspicion_timeout_ms` is 1,000, which only widens step 2.
2. Both backups are killed. The primary, A, logs records that nobody acknowledges, and is killed too.
3. The backups, B and C, restart with `--trust-disk` (their disks are current), and commit 8 other records.
4. C's disk is lost. One bit of the entry `base` on B's disk is flipped (left out with CONTROL=1).
5. `force-new-cluster` gets the directories of A and B, and `--accept-loss-after-op` if it asks for that.

Expected: each position that step 3 returned has the same record, or fails as not in this cluster's history.
"""

import json
import os
import re
import subprocess
import time

from support import (
    BINARY_DIRECTORY,
    IS_CONTROL,
    Cluster,
    ProductFault,
    flip_bit,
    get_base_port,
    list_files,
    processes,
    run_test,
    wait_until,
)


def test():
    toml = "[protocol]\nsuspicion_timeout_ms = 1000\n[storage]\nsegment_size_mib = 4"
    port = get_base_port(25030)
    cluster = Cluster("cluster").create(3, port, toml=toml).start_replicas(range(3))
    primary = cluster.find_primary()
    survivor, other = [it for it in range(3) if it != primary]
    # These writers reach only the primary, so it is their entry point.
    text, writer_config = (
        open(cluster.config_path).read(),
        os.path.join(cluster.directory, "writer.toml"),
    )
    for replica in (survivor, other):
        text = text.replace(f":{port + replica}", f":{port + 5 + replica}")
    with open(writer_config, "w") as file:
        file.write(text)
    command = [os.path.join(BINARY_DIRECTORY, "vsrlog"), "append", "--config", writer_config]
    writers = [
        subprocess.Popen(
            command,
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            bufsize=0,
        )
        for _ in range(8)
    ]
    processes.extend(writers)
    for writer in writers:
        writer.stdin.write(b"connected\n")
    wait_until(lambda: len(cluster.read_records()[0]) == 8, 20, "the writers are not connected")
    cluster.append_records(["base-" + "x" * 100])
    time.sleep(0.5)
    cluster.stop_replicas([survivor, other])
    for index in range(8):
        for writer in writers:
            writer.stdin.write(b"never-acknowledged-%d\n" % index)
        time.sleep(0.05)
    time.sleep(0.3)
    for writer in writers:
        writer.kill()
    cluster.stop_replicas()
    for replica in (survivor, other):
        cluster.start_replica(replica, "--trust-disk")
    cluster.find_primary()
    acknowledged = {
        cluster.append_records([f"acknowledged-{index}"]): f"acknowledged-{index}"
        for index in range(8)
    }
    time.sleep(1)
    cluster.stop_replicas()
    if not IS_CONTROL:
        for path in list_files(cluster.get_data_directory(survivor)):
            if (offset := open(path, "rb").read().find(b"base-xxx")) >= 0:
                flip_bit(path, offset)
    forced = Cluster("forced")
    arguments = ["force-new-cluster", forced.directory, "--timeout-ms", 500]
    arguments += [
        word
        for it in (primary, survivor)
        for word in ("--data-directory", cluster.get_data_directory(it))
    ]
    result = cluster.run_command(*arguments, check=False)
    if match := re.search(r"--accept-loss-after-op (\d+)", result.stderr):
        cluster.run_command(*arguments, "--accept-loss-after-op", match[1], echo=True)
    forced.start_replicas(range(3))
    conflicts = []
    for text, record in acknowledged.items():
        # The op alone must not get a second meaning.
        position = text.partition("@")[0]
        lines, error = forced.read_records("--from", position, "--json")
        first = json.loads(lines[0]) if lines else {}
        print(f"{position} was acknowledged as {record}; tail --from {position}: {first or error}")
        if first and f"{first['op']}.{first['index']}" == position and first["text"] != record:
            conflicts.append(position)
    if conflicts:
        raise ProductFault(
            f"the acknowledged positions {conflicts} now hold other records, without an error"
        )


run_test(test)
