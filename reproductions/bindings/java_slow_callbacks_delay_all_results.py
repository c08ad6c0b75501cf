"""At 2,000 transfers a second, each Java callback waits 100 ms for a future of another service. The results of all clients then queue for seconds.

The pool adds a thread only if no callback has started for 10 ms. CONTROL=1 makes the service answer at once.
"""

from support import (
    BINARY_DIRECTORY,
    IS_CONTROL,
    Cluster,
    build_java_command,
    read_result,
    run_check,
)


def check_delay():
    command = build_java_command("SlowCallbacks", "-XX:ActiveProcessorCount=4")
    with Cluster(BINARY_DIRECTORY / "fernhollow", 27240) as cluster:
        cluster.start_all()
        result = read_result([*command, cluster.config_path, 0 if IS_CONTROL else 100])
    return int(result.split()[0]) < 2000, result


run_check("the result of another client's call within 2000 ms", check_delay)
