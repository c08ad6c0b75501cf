#!/usr/bin/env python3
"""`append` must refuse a numpy array of the dtype `object`, whose buffer holds only addresses.


Call `append_batch` with the rows of such an array, which is what `DataFrame.values` gives for one column of
bytes. CONTROL=1 uses the dtype `S5`.

Expected: it raises and appends nothing, or the log holds the content of the rows.
"""

import itertools

import numpy as np
from cluster_fixture import BINARY_DIRECTORY, IS_CONTROL, Cluster, run_reproduction

import vsrlog


def find_fault():
    with Cluster(BINARY_DIRECTORY / "vsrlog", 24960) as cluster:
        cluster.start_all()
        with vsrlog.LogClient.connect(cluster.config_path) as log:
            try:
                position = log.append_batch(
                    np.array([[b"hello"], [b"world"]], "S5" if IS_CONTROL else object)
                )
            except (TypeError, ValueError):
                return (
                    "the call raised, and appended a record" if log.get_bounds().last_op else None
                )
            bodies = [record.body for record in itertools.islice(log.subscribe(position), 2)]
            if bodies != [b"hello", b"world"]:
                return f"the append was acknowledged, and the log holds {bodies}"


run_reproduction(find_fault)
