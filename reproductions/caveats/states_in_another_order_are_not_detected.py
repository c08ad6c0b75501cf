"""An untyped queue takes its order from a `HashSet`, so each replica has another one.

After two checkpoints, all linearizable reads must agree or be refused. Its snapshot compiles only with a comparison, and
selects `StateComparison::Exact`. CONTROL=1 sorts the ids, so no read may be refused.
Needs caveats_services.rs.
"""

import time

from fixture import IS_CONTROL, ProductFault, create_service, run_test


def check_queues():
    cluster = create_service("queue", **({"SORTED": "1"} if IS_CONTROL else {})).create_files(3)
    cluster.start_replicas(range(3)).wait_until_ready().run_command("submit", "abcdefghijkl")
    for _ in range(2):
        cluster.run_command("checkpoint", check=False)
        time.sleep(2)
    queues = [cluster.read_from(replica) for replica in range(3)]
    cluster.print_status()
    if len(set(queues) - {None}) > 1 or (IS_CONTROL and None in queues):
        raise ProductFault(f"linearizable reads return {queues}")
    return f"linearizable reads return {queues}"


run_test(check_queues, "equal queues or a refusal after a checkpoint")
