"""Builds the Go and Java programs beside this file, and runs reproductions."""

import os
import shutil
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path


def exit_with_setup_error(*exception):
    traceback.print_exception(*exception)
    print("SETUP ERROR", flush=True)
    os._exit(2)


sys.excepthook = exit_with_setup_error
DIRECTORY = Path(__file__).absolute().parent
sys.path.append(str(DIRECTORY.parent / "clients"))
from cluster_fixture import BINARY_DIRECTORY, IS_CONTROL, Cluster, SetupError  # noqa: F401


def build_go_program(name):
    """Return the executable of NAME.go."""
    build_directory = Path(tempfile.mkdtemp())
    shutil.copytree(Path(os.environ["CHECKOUT"], "bindings/go"), build_directory / "vsrlog")
    shutil.copy(DIRECTORY / f"{name}.go", build_directory / "main.go")
    module = f"module {name}\ngo 1.23\nrequire vsrlog v0.0.0\nreplace vsrlog => ./vsrlog\n"
    (build_directory / "go.mod").write_text(module)
    # The path is new in each build, so that the cache of Go never supplies an earlier library.
    shutil.copy(Path(os.environ["BINDINGS_PREFIX"], "lib/libvsrlog_c.a"), build_directory)
    environment = {
        **os.environ,
        "CGO_ENABLED": "1",
        "GOPROXY": "off",
        "LIBRARY_PATH": str(build_directory),
    }
    subprocess.run(
        ["go", "build", "-trimpath", "-o", name, "."],
        cwd=build_directory,
        env=environment,
        check=True,
        timeout=300,
    )
    (build_directory / "libvsrlog_c.a").unlink()
    return build_directory / name


def build_java_command(name, *options):
    """Compile NAME.java, and return the command that runs it with the JVM's `options`."""
    class_directory = tempfile.mkdtemp()
    jar = Path(os.environ["BINDINGS_PREFIX"], "share/java/vsrlog.jar")
    subprocess.run(
        [
            "javac",
            "-J-XX:-UsePerfData",
            "-cp",
            jar,
            "-d",
            class_directory,
            DIRECTORY / f"{name}.java",
        ],
        check=True,
        timeout=300,
    )
    return [
        "java",
        "-XX:-UsePerfData",
        f"-Djava.io.tmpdir={class_directory}",
        *options,
        "-cp",
        f"{jar}:{class_directory}",
        name,
    ]


def read_result(command, timeout_s=100):
    """Run `command`, and return the text after `RESULT ` in its last such line."""
    process = subprocess.run(
        list(map(str, command)), capture_output=True, text=True, timeout=timeout_s
    )
    print(process.stdout[-3000:], process.stderr[-3000:], sep="", end="")
    results = [line[7:] for line in process.stdout.splitlines() if line.startswith("RESULT ")]
    if not results:
        raise SetupError(f"the program exited with {process.returncode} and printed no result")
    return results[-1]


def run_check(expected, check):
    """`check` returns whether the product was correct, and what happened."""
    is_correct, actual = check()
    print(f"{'PASS' if is_correct else 'FAIL'}: expected {expected}; actual: {actual}")
    sys.exit(0 if is_correct else 1)
