#!/usr/bin/env python3
"""Without any fault, pipelined requests must get their replies of 1 MiB.


1. Start three replicas of byte_service.rs with the default settings.
2. Submit 1,000 small requests, each with a reply of 1 MiB, after `wait_for_capacity`. Then wait for them in order.
   CONTROL=1 keeps at most 16 incomplete.

Expected: each call returns its reply, or fails as not executed.
"""

import collections
import struct

from cluster_fixture import IS_CONTROL, Cluster, find_example, run_reproduction

import vsrlog


def find_fault():
    with Cluster(find_example("byte_service"), 24640) as cluster:
        cluster.start_all()
        calls, errors = collections.deque(), collections.Counter()
        with vsrlog.Client.connect(cluster.config_path) as client:
            for remaining_count in reversed(range(1000)):
                client.wait_for_capacity()
                calls.append(client.nonblocking.submit(b"N" + struct.pack("<I", 1 << 20)))
                while calls and (remaining_count == 0 or (IS_CONTROL and len(calls) >= 16)):
                    try:
                        calls.popleft().wait()
                    except vsrlog.Error as error:
                        errors.update([str(error)] * error.may_have_executed)
        if errors:
            return f"of 1000 calls on a healthy cluster, these failed: {dict(errors)}"


run_reproduction(find_fault)
