"""A ledger that starts with release 0.2.0, and is then upgraded to the binary in $BIN_DIR."""

import os

from files_support import Ledger

NEW_BIN_DIRECTORY = os.environ.get("BIN_DIR", "target/release")
OLD_BIN_DIRECTORY = os.path.join(os.environ["RELEASES_DIR"], "e037aad9")
NEW_BINARY = os.path.realpath(os.path.join(NEW_BIN_DIRECTORY, "fernhollow"))
# Its commands work on replicas of 0.2.0, and begin their imports without a guard there.
INTERMEDIATE_BINARY = os.path.join(os.environ["RELEASES_DIR"], "0230f188", "fernhollow")


class OldLedger(Ledger):
    def __init__(self, *arguments, **options):
        os.environ["BIN_DIR"] = OLD_BIN_DIRECTORY
        try:
            super().__init__(*arguments, **options)
        finally:
            os.environ["BIN_DIR"] = NEW_BIN_DIRECTORY

    def upgrade_replicas(self):
        for process in self.processes.values():
            process.terminate()
        for process in self.processes.values():
            process.wait()
        self.binary = NEW_BINARY
        self.start_replicas()
