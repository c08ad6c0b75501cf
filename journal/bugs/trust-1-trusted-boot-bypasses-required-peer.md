# trust-1: a trusted boot bypassed the required peer of its shutdown marker

- **Symptom:** C had a marker that required A, and committed with B under `--trust-disk`. After a rollback to that marker and a reboot, it resumed with A, without that commit.
- **Cause:** A never stored the trusted admission. A and the old copy get the same inputs as after an ordinary reboot, so either that reboot or the trusted view has to wait.
- **Options:** Without markers for an odd total weight, two of three would wait after every orderly reboot. Sending the admission to A later leaves the loss open during a partition.
  Refusing the trusted view affects only a replica whose required peer fails between its shutdown and its next verification, so we chose that.
- **Fix:** A trusted vote has the conditions of the stored marker, including the quorum of its epoch, until no running epoch would accept the marker. Verification erases the marker,
  with one superblock write. The stored admission cannot decide that, because it may have been aborted before it reached A.
- **Cost:** If the disk of A is lost in that interval, B and C need `force-new-cluster`. `status` says so.
- **Limit:** A restart record on a previous machine names no peer, and the moved disk looks as after a power loss, for which `--trust-disk` exists. The operator has to delete that record.
  The model has this as the assumption `trust-without-other-record`.
- **Tests:** `rollback_to_a_shutdown_marker_after_a_trusted_boot_loses_nothing`, the model's rule `trust-keeps-conditions`, and `recovery/rollback_after_trust_disk.py`.
