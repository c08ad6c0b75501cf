"""Runs fork_during_first_connect_hangs.py with the C library's `fork`, as a Rust or C program would call it."""

import os
import runpy
from pathlib import Path

os.environ["NATIVE_FORK"] = "1"
runpy.run_path(str(Path(__file__).with_name("fork_during_first_connect_hangs.py")))
