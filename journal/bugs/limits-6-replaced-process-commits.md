# limits-6: a replaced process still committed

**Found by** an independent tester (a model).

**Symptom.** A backup was cut off and replaced on another machine. A partition then joined its old process with the primary, and both sides acknowledged.

**Cause.** Quorums counted replica ids, whichever boot had sent the message.

**Fix.** `replica/boots.rs`: primaries admit boots in a total order, and a message counts only between replicas that know the same admissions.
A list of replaced boots in each peer was rejected, because a restarted peer has never heard the old boot, and a delayed probe would replace a live one.

**Tests.** `vsrlog-core/tests/replaced_boots.rs`.

**Cost.** 240 bytes per heartbeat, one more round trip per recovery, a second confirmation in a view change with a restarted voter, and one round of heartbeats before commits continue after an admission.

**Failed attempt.** With the checksum in `DoViewChange`, the delayed votes of `a14` no longer reached the confirmation. A change of the records now repeats the confirmation.

**Moved schedules.** In `c01`, a backup repeated the reply before the new primary could, so the script now drops every reply but the new primary's.
In `placement_replaces_a_slow_primary`, 250 separate `RepeatReplies` commands queued at the new primary, which then yielded. An entry point now issues one at a time.

**Later cases.** [boots-1](boots-1-restarts-forget-replacement.md) and [boots-2](boots-2-replaced-resumed-process-votes.md).
