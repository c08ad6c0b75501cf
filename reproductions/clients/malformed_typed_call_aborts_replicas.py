#!/usr/bin/env python3
"""A malformed query or request must get an error, and stop no replica.


1. Start three replicas whose query and request are `enum Filter { Not(Box<Filter>), OneOf(Vec<String>) }`.
2. Send one query of 1,000,000 zero bytes with an untyped client and a reader's certificate. CONTROL=1 sends 100 zero bytes.
3. Do the same with one request and a client's certificate, on a new cluster.

Expected: every replica keeps running.
"""

import contextlib
import resource

from cluster_fixture import IS_CONTROL, Cluster, find_example, run_reproduction

import vsrlog


def send_zeros(method_name):
    with Cluster(find_example("typed_services"), 24860, SERVICE="filter") as cluster:
        cluster.start_all()
        if method_name == "read":
            cluster.run_command("certificate", "issue", "--reader", "test")
            directory = cluster.directory / "certificates"
            for extension in ("pem", "key"):
                (directory / f"reader-test.{extension}").replace(directory / f"client.{extension}")
        with (
            vsrlog.Client.connect(cluster.config_path, timeout=15) as client,
            contextlib.suppress(vsrlog.Error),
        ):
            getattr(client, method_name)(bytes(100 if IS_CONTROL else 1_000_000))
        if stopped := cluster.list_stopped_replicas():
            return f"one {method_name} stopped replicas {stopped}: {cluster.read_log(stopped[0]).splitlines()[-2:]}"


resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
run_reproduction(lambda: "\n      ".join(filter(None, map(send_zeros, ["read", "submit"]))))
