"""Reads the log time of a summary through the C interface, from Java. CONTROL=1 reads that of a lookup."""

from support import (
    BINARY_DIRECTORY,
    IS_CONTROL,
    Cluster,
    build_java_command,
    read_result,
    run_check,
)


def check_time():
    command = build_java_command("SummaryTime")
    with Cluster(BINARY_DIRECTORY / "fernhollow", 27140) as cluster:
        cluster.start_all()
        result = read_result([*command, cluster.config_path, "lookup" if IS_CONTROL else "summary"])
    write_time_ns, read_time_ns = map(int, result.split())
    return (
        read_time_ns >= write_time_ns > 0,
        f"the write has timestampNs {write_time_ns}, and the read {read_time_ns}",
    )


run_check("the log time of the latest write in the reply", check_time)
