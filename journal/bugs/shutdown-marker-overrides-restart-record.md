# A shutdown marker overrides the record that refutes it

- **Found by:** reading, and then real processes.
- **Symptom:** Two of three replicas started with `--trust-disk` on current disks, and committed. One of them was then rolled back to a copy from its last shutdown, on a machine that kept running. It started a view with the third, without that commit.
- **Cause:** A boot whose restart record was ahead of its disk fell back to the marker. The trusted boot had bypassed the marker's required peer, so that peer knew no later admission. The simulator hid this, because it erased every marker from before a trusted boot.
- **Fix:** Such a record voids the marker. So does a record without evidence, which the first boot after the rollback leaves. The simulator erases a marker only on a machine without a record, and checks each boot that has the latest record.
- **Test:** `shutdown_marker_is_ignored_if_the_restart_record_proves_a_rollback`, and the planted bug `resume-marker-overrides-record`.
- **Limits:** After a reboot the same schedule still loses the commit, until the required peer has heard of the trusted boot. Those two replicas get the same inputs as after an ordinary reboot, where they must continue. [trust-1](trust-1-trusted-boot-bypasses-required-peer.md) later closed this.
