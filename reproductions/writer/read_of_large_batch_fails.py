"""`read_records` and `vsrlog read --count` cannot read a large batch that the log has acknowledged.

With `max_request_bytes` of 8 MiB, one batch has 80,000 records of 100 bytes. The reply adds 16 bytes to each record,
and so exceeds the limit of 8 MiB for an answer. CONTROL=1 appends the same records in two batches.
"""

from log_cluster import IS_CONTROL, Cluster, run_reproduction

import vsrlog


def append_records(log, bodies):
    middle = len(bodies) // 2
    batches = [bodies[:middle], bodies[middle:]] if IS_CONTROL else [bodies]
    positions = [log.append_batch(batch) for batch in batches]
    return positions[0]


def check_behavior():
    cluster = Cluster.create_cluster(21420, "[protocol]\nmax_request_bytes = 8388608\n")
    cluster.start_replicas()
    log, faults = vsrlog.LogClient.connect(cluster.config_path), []
    bodies = [b"%0100d" % number for number in range(80_000)]
    first = append_records(log, bodies)
    try:
        if [record.body for record in log.read_records(first, 100_000)] != bodies:
            faults.append("read_records returned other records")
    except vsrlog.Error as error:
        faults.append(f"read_records raised {error!r}")

    # After these 1,365 records, the command's pages have grown to 4,096 records.
    start = log.append_batch([b"small"] * 1365)
    append_records(log, [b"x" * 4092] * 2047)
    result = cluster.run_command("read", f"{start.op}.0", "--count", 10_000, check=False)
    if result.returncode or result.stdout.count("\n") != 3412:
        faults.append(
            f"`read --count` exited with {result.returncode} after {result.stdout.count(chr(10))} of 3412 records"
        )
    return (
        not faults,
        f"expected every acknowledged record; {'; '.join(faults) or 'both reads returned all'}",
    )


run_reproduction(check_behavior)
