"""With two provider features, rustls panics in `ClientConfig::builder()`, so `vsrlog` must enable none of them.

A program with `ring` would otherwise panic as soon as it enables `cloud`. CONTROL=1 leaves out `cloud`.
"""

import os
import subprocess

from fixture import IS_CONTROL, ProductFault, run_test


def check_features():
    command = ["cargo", "tree", "--locked", "--offline", "--package=vsrlog", "--edges=normal"]
    command += ["--invert=rustls", "--depth=0", "--format={f}"]
    command += [] if IS_CONTROL else ["--features", "cloud"]
    features = subprocess.check_output(command, cwd=os.environ["CHECKOUT"], text=True).strip()
    if {"aws_lc_rs", "ring"} & set(features.split(",")):
        raise ProductFault(f"rustls has the features {features}")
    return f"rustls has the features {features}"


run_test(check_features, "no provider feature of rustls")
