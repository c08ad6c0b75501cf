"""A ledger that starts with release 0.2.0, and is then upgraded to the binary in $BIN_DIR."""

import os

from files_support import Ledger

NEW_BIN_DIRECTORY = os.environ.get("BIN_DIR", "target/release")
OLD_BIN_DIRECTORY = os.path.join(os.environ["RELEASES_DIR"], "e037aad9")
NEW_BINARY = os.path.realpath(os.path.join(NEW_BIN_DIRECTORY, "fernhollow"))
OLD_BINARY = os.path.realpath(os.path.join(OLD_BIN_DIRECTORY, "fernhollow"))


class OldLedger(Ledger):
    def __init__(self, *arguments, **options):
        os.environ["BIN_DIR"] = OLD_BIN_DIRECTORY
        try:
            super().__init__(*arguments, **options)
        finally:
            os.environ["BIN_DIR"] = NEW_BIN_DIRECTORY

    def upgrade_replicas(self, replicas=None):
        self.binary = NEW_BINARY
        for replica in range(self.replica_count) if replicas is None else replicas:
            process = self.processes.pop(replica)
            process.terminate()
            process.wait()
            self.start_replica(replica)
            self.wait_until_ready()
