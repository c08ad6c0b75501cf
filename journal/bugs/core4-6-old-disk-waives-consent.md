# core4-6 and core4-8: one rolled-back disk waives the consent

The first is fixed unless the crash precedes the first stored checksum. The second is open.

- **Found by:** an independent tester (a model).
- **Symptom:** Two voters committed a request and crashed, and the disk of one returned to an earlier copy. A changed executable replayed that request without the consent (core4-6). So did the previous executable, if the copy preceded an upgrade (core4-8).
- **Cause:** Requests in too few logs for a commit count as never executed, and the old disk lacked them. In core4-8, its record also completes an unchanged majority.
- **Fix:** A replica whose stored checksum of the replies covers a request after its checkpoint reports that, and one such report ends the exemption. It is a new value of a byte that release 0.2.0 ignores.
- **Test:** `replay_evidence::rolled_back_disk_does_not_hide_that_a_request_was_executed`, and the reproduction `core4-6`.
- **Cost:** None. Without a rollback, a quorum's logs hold such a request anyway.
- **Still open:** The checksum is stored up to a second after the request. Until then, the disks equal those after an orderly shutdown that left an uncommitted request in one log.
  `replay_evidence::rolled_back_disk_does_not_hide_a_request_without_a_stored_checksum` and the reproduction `core4-8` are expected to fail.
- **Rejected by reasoning, and not built:** Distrusting every unverified log would require the consent after an orderly shutdown under load and a reboot.
  Letting one voter with another record overrule an unchanged majority would close core4-8, but would require it after a crash under load in a rolling upgrade whose first replica is the primary.
