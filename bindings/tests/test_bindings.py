"""Runs the Go and Java tests, benchmarks and manual examples outside the checkout.

PREFIX names the directory of `make install-c install-java`, and BIN_DIR that of the servers.
"""

import os
import re
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from clusters import Cluster, run_deployment

BINDINGS = Path(__file__).resolve().parents[1]
PREFIX = Path(os.environ["PREFIX"]).resolve()
JAR = PREFIX / "share/java/vsrlog.jar"
PROGRAMS = {"LEDGER": "fernhollow", "LOG": "vsrlog"}
BENCHMARK_ARGUMENTS = ["fernhollow-cluster/cluster.toml", "1000", "4", "0.2"]


@pytest.fixture
def clusters(tmp_path, monkeypatch):
    """Both clusters by the prefix of their variables, in the directories that the manual names."""
    monkeypatch.chdir(tmp_path)
    clusters = {}
    try:
        for name, program in PROGRAMS.items():
            executable = Path(os.environ["BIN_DIR"], program)
            cluster = clusters[name] = Cluster(executable, tmp_path / f"{program}-cluster", 3)
            cluster.start_replicas()
            monkeypatch.setenv(f"{name}_CONFIG", str(cluster.config_path))
        executable = Path(os.environ["BIN_DIR"], "vsrlog")
        with run_deployment(executable, tmp_path / "deployment", ["first", "second"]) as path:
            monkeypatch.setenv("DEPLOYMENT_CONFIG", str(path))
            yield clusters
    finally:
        for cluster in clusters.values():
            cluster.kill_replicas()


def run_command(*command):
    subprocess.run(command, check=True, timeout=600)


def run_failover_test(clusters, monkeypatch, *commands):
    """Run `commands`, which must kill the primary of each cluster."""
    primaries = {
        name: cluster.processes[cluster.find_primary()] for name, cluster in clusters.items()
    }
    for name, process in primaries.items():
        monkeypatch.setenv(f"{name}_PRIMARY_PID", str(process.pid))
    for command in commands:
        run_command(*command)
    assert [process.poll() for process in primaries.values()] == [-signal.SIGKILL] * 2


def read_example(language):
    page = (BINDINGS.parent / "docs/go-and-java.md").read_text()
    (example,) = re.findall(rf"^```{language}\n(.*?)^```", page, re.DOTALL | re.MULTILINE)
    return example


def test_go(clusters, monkeypatch):
    monkeypatch.setenv("CGO_ENABLED", "1")
    monkeypatch.setenv("CGO_LDFLAGS", f"-L{PREFIX}/lib")
    module = shutil.copytree(BINDINGS / "go", "module")
    Path("main.go").write_text(read_example("go"))
    run_command("go", "mod", "init", "example")
    run_command("go", "mod", "edit", "-require=vsrlog@v0.0.0", f"-replace=vsrlog=./{module}")
    run_command("go", "vet", "-trimpath", ".", "vsrlog/...")
    # `go run` would reuse a cached executable that was linked with an earlier libvsrlog_c.a.
    run_command("go", "build", "-trimpath", "-o", ".", ".", "vsrlog/cmd/benchmark")
    run_command("./example")
    run_command("./benchmark", *BENCHMARK_ARGUMENTS)
    run_command("go", "test", "-trimpath", "-c", "vsrlog")
    run_failover_test(clusters, monkeypatch, ["./vsrlog.test"])


def test_java(clusters, monkeypatch):
    Path("Example.java").write_text(read_example("java"))
    sources = [
        "Example.java",
        BINDINGS / "java/Benchmark.java",
        *BINDINGS.glob("java/tests/*.java"),
    ]
    run_command("javac", "-Xlint:all", "-Werror", "-cp", JAR, "-d", "classes", *sources)
    java = ["java", "-Xcheck:jni", "-cp", f"{JAR}:classes"]
    run_command(*java, "Example")
    run_command(*java, "Benchmark", *BENCHMARK_ARGUMENTS)
    run_failover_test(clusters, monkeypatch, [*java, "tests.LedgerTest"], [*java, "tests.LogTest"])
