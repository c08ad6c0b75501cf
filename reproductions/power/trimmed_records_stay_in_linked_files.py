"""A trim leaves large records in a file of the log that a later segment links. The power fails while that segment is copied.

CONTROL=1 injects no fault.
"""

import os
import random
import signal

from power_cluster import IS_CONTROL, Cluster, ProductFault, run_script, wait_until

RECORD_SIZE = 200_000
# The call that cuts the power, and which of those calls.
TRIGGERS = [(r"^write.*\.copy$", 5), ("^rename.*history", 1), (r"^unlink.*\.map$", 2)]


def create_record(index):
    return random.Random(index).randbytes(RECORD_SIZE)


def check_trims(file_system):
    from vsrlog import LogClient

    with Cluster(file_system, "vsrlog", 1) as cluster:
        cluster.settings = cluster.settings.replace("segment_size_mib = 2", "segment_size_mib = 8")
        cluster.settings = cluster.settings.replace("interval_mib = 1", "interval_mib = 10")
        cluster.initialize_cluster(), cluster.start_replicas(), cluster.wait_until_ready()
        client = LogClient.connect(str(cluster.config_path), timeout=60).with_timeout(60)
        directory = cluster.get_data_directory(0) / "history" / "000000000"
        positions = []

        def list_record_files(index):
            # The sectors of the log have stamps, which can split one of the two patterns.
            patterns, names = [create_record(index)[start:][:32] for start in (0, 100)], []
            # A segment that also has retained records keeps its own file.
            for path in directory.glob("*.log-*"):
                try:
                    content = path.read_bytes()
                except FileNotFoundError:
                    continue
                if any(pattern in content for pattern in patterns):
                    names.append(path.name)
            return names

        first_index = 0
        for seed, (pattern, call_index) in enumerate(TRIGGERS):
            while len(list(directory.glob("*.map"))) < 3:
                if len(positions) > first_index + 1_000:
                    raise RuntimeError("the replica links no segments")
                positions.append(client.append(create_record(len(positions))))
            # A segment has about 52 records, and a file of the log 41.
            first_index += 75
            trimmed_index = first_index - 30
            if not IS_CONTROL:
                file_system.send_command("arm", 1, call_index, pattern, cluster.get_disk(0))
            # The power can fail before the command has seen the checkpoint.
            op = positions[first_index].op
            cluster.run_command("trim", "--before-op", op, "--timeout-ms", 2_000, is_required=False)
            if not IS_CONTROL:
                # The first retained segment may be a copy already. The power then fails without the trigger.
                wait_until(lambda: cluster.processes[0].poll() is not None, 5)
                print(f"trigger: {file_system.send_command('disarm') or 'none'}")
                cluster.cycle_power(None, 0.5, seed)
                cluster.verify_replica(0)
                cluster.start_replicas(), cluster.wait_until_ready()
            cluster.run_command("trim", "--before-op", op, "--timeout-ms", 60_000)
            if not wait_until(lambda index=trimmed_index: not list_record_files(index), 60):
                raise ProductFault(f"the trimmed record is in {list_record_files(trimmed_index)}")
            records = client.subscribe(positions[first_index])
            for index, record in zip(range(first_index, len(positions)), records, strict=False):
                if record.body != create_record(index):
                    raise ProductFault(f"record {index} differs")
        client.close()
        cluster.stop_replicas(signal_number=signal.SIGTERM)
        cluster.verify_replica(0)
    return "no link has a trimmed record, and the retained ones are intact"


os.environ["COUNT_LINKS"] = "1"
run_script(check_trims)
