# J41: an application's blocking `tracing` subscriber stalls replica threads

- **Found by:** a model that read the manual and the journal.
- **Symptom:** while the subscriber blocks on the message of one epoch, the replica dials no later member.
- **Cause:** the thread that follows the membership calls the subscriber directly, as the log writer does for a full log.
  Only `vsrlog-cli` installs a queue. A blocked monitor thread alone delayed neither a handover nor a commit.
- **Open:** no fix was attempted.
- **Test:** `standby_joins_while_the_subscriber_blocks` is expected to fail.
