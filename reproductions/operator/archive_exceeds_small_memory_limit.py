"""Runs archive_exceeds_memory_limit.py with a limit of 256 MiB, within which a plain log without an archive stays."""

import os
import runpy
from pathlib import Path

os.environ["LIMIT_MIB"] = "256"
runpy.run_path(str(Path(__file__).with_name("archive_exceeds_memory_limit.py")))
