"""A state derives `PartialEq`, and one of its fields is the mean of an empty list, which is a NaN.

skip: a `serde(skip)` field has 500 cents.
untagged: an `untagged` enum has `Dollars(5)`, which decodes as `Cents(5)`.
After an orderly restart, the total must be 500, or the replicas must refuse. CONTROL=1 leaves out the NaN.
Needs caveats_services.rs.
"""

import json
import signal
import time

from fixture import IS_CONTROL, ProductFault, check_cases, create_service, run_test

REQUESTS = {"skip": {"AddSkippedCents": 500}, "untagged": {"AddDollars": 5}}


def check_total(case):
    cluster = create_service("wallet", case).create_files(3)
    cluster.start_replicas(range(3)).wait_until_ready()
    cluster.run_command(
        "submit", json.dumps({"SetRatings": [4] if IS_CONTROL else []}), json.dumps(REQUESTS[case])
    )
    time.sleep(3)
    cluster.stop_replicas(range(3), signal.SIGTERM)
    print(
        *[
            line[:400]
            for line in cluster.read_log(0).splitlines()
            if "NaN" in line or "rror" in line
        ],
        sep="\n",
    )
    cluster.start_replicas(range(3)).is_serving(8)
    totals = [cluster.read_from(replica) for replica in range(3)]
    cluster.delete_files()
    if set(totals) - {"500", None}:
        raise ProductFault(f"the totals are {totals}")
    return f"the totals are {totals}"


run_test(lambda: check_cases(check_total, REQUESTS), "the confirmed total 500 or a refusal")
