"""A state has a skipped cache of paid ids that no restore rebuilds. A payment is repeated after restarts.

one_restart: one replica of three restarts, and becomes the primary. Both of its peers are correct.
two_restarts: two replicas restart in turn, and one of them is the primary.
later_checkpoint: like two_restarts, and another payment and a checkpoint precede the repetition.
The repetition must return false or fail. CONTROL=1 leaves out the restarts. Needs caveats_services.rs.
"""

import signal
import time

from fixture import IS_CONTROL, ProductFault, check_cases, create_service, run_test


def check_repetition(case):
    cluster = create_service("payments", case).create_files(3)
    cluster.start_replicas(range(3)).wait_until_ready()
    first_reply = cluster.run_command("submit", 42).text
    cluster.take_checkpoint()
    for replica in () if IS_CONTROL else (0,) if case == "one_restart" else (0, 1):
        cluster.stop_replicas([replica], signal.SIGTERM)
        cluster.start_replicas([replica]).run_command("status", "--wait-s", 15, check=False)
    if case == "later_checkpoint":
        cluster.run_command("submit", 43)
        cluster.take_checkpoint()
    if cluster.find_primary() != 0:
        print(cluster.run_command("handover", "--to", 0, check=False).text)
    reply = cluster.run_command("submit", 42, check=False)
    time.sleep(3)
    paid_ids = [cluster.read_from(replica) for replica in range(3)]
    print(cluster.get_status().get("explanation"))
    cluster.delete_files()
    result = (
        f"the replies are {first_reply} and {reply.text[:100]}, and later reads give {paid_ids}"
    )
    if reply.stdout.strip() == "true" or any((ids or "").count("42") > 1 for ids in paid_ids):
        raise ProductFault(result)
    return result


run_test(
    lambda: check_cases(check_repetition, ["one_restart", "two_restarts", "later_checkpoint"]),
    "one reply of true for payment 42",
)
