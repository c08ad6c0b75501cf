"""An error quotes a secret that is passed in place of a number or a path. CONTROL=1 passes a harmless word."""

import os
import subprocess
import sys

SECRET = "wJalrXUtnFEMIK7MDENGbPxRfiCY"

value = "word" if os.environ.get("CONTROL") == "1" else SECRET
for option in ["--timeout-ms", "--config"]:
    command = [f"{os.environ['BIN_DIR']}/vsrlog", "tail", option, value]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if not result.stderr.startswith("error: "):
        print(f"expected an error for {option}, got {result.stderr!r}")
        sys.exit(2)
    if SECRET in result.stderr:
        print(f"the error for {option} quotes the secret")
        sys.exit(1)
