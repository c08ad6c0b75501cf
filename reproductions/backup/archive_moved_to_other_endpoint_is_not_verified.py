"""After the archive's URL changes, the primary must verify all objects, also if only `endpoint` differs.


1. Three replicas archive 40 MB to `s3://books/archive` on one server. `scrub_bytes_per_s` is 16 KiB/s, which
   gives this history the scrub time that 10 GB have at the default.
2. As documented, the replicas are stopped, the objects are copied to a second server, and the URL is changed.
   The copy lacks one object. With CONTROL=1 the new URL also has another prefix.

Expected: within 30 s `status` reports the missing object, or does not count it as being in the archive.
"""

import signal
import time

from s3_server import S3Server
from support import (
    IS_CONTROL,
    Cluster,
    ProductFault,
    create_records,
    get_base_port,
    run_test,
    wait_until,
)


def test():
    port = get_base_port(25230)
    old_server, new_server, prefix = (
        S3Server(port + 5),
        S3Server(port + 6),
        "moved" if IS_CONTROL else "archive",
    )
    toml = "[protocol]\nscrub_bytes_per_s = 16384\n[storage]\ncheckpoint_interval_mib = 4\nlog_retention_mib = 8\nsegment_size_mib = 4"
    cluster = Cluster("cluster").create(
        3, port, "--archive", old_server.get_url("archive"), "--local-budget-mib", 8, toml=toml
    )
    cluster.start_replicas(range(3))
    for _ in range(10):
        cluster.append_records(create_records("record", 4000))
        time.sleep(0.3)
    time.sleep(4)
    cluster.stop_replicas(signal_number=signal.SIGTERM)
    omitted_key = sorted(old_server.objects)[4]
    new_server.objects.update(
        {
            key.replace("archive", prefix): it
            for key, it in old_server.objects.items()
            if key != omitted_key
        }
    )
    text = open(cluster.config_path).read()
    with open(cluster.config_path, "w") as file:
        file.write(text.replace(old_server.get_url("archive"), new_server.get_url(prefix)))
    read_keys = set()
    new_server.intercept_call = lambda method, key, execute_call: (
        read_keys.add(key) or execute_call()
    )
    cluster.start_replicas(range(3))

    def is_reported():
        histories = [it["status"]["history"] for it in cluster.get_status()["replicas"]]
        return any(
            it["lost_segment_count"]
            or it["damaged_object_count"]
            or it["archived_bytes"] < it["total_bytes"]
            for it in histories
        )

    time.sleep(5)
    is_correct = wait_until(is_reported, 25)
    cluster.run_command("status", check=False, echo=True)
    if not is_correct:
        read_count, (records, error) = len(read_keys), cluster.read_records()
        raise ProductFault(
            f"status counts all history as archived after reads of {read_count} of {len(old_server.objects)} objects; tail ends after {len(records)} of 40000 records: {error}"
        )


run_test(test)
