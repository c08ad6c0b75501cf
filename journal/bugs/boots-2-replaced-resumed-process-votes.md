# boots-2: a replaced process that was resumed or trusted kept its full vote

**Found by** an independent tester (a model).

**Symptom.** A resumed backup was cut off while it caught up, and was replaced. It then started a view with the other backup, which lost a commit.

**Cause.** Only a verified boot reacted to the admission of its successor.

**Fix.** A resumed or trusted boot, or one whose proof is pending, becomes unverified at such an admission, discards its tokens, and withdraws from the current view change.
The restart record lists the last eight boots, so that the admission of a predecessor that crashed before syncing it is not mistaken for a successor's.

**Tests.** `replaced_resumed_boot_loses_its_full_vote` and `replaced_trusted_boot_loses_its_full_vote`. `unsynced_admission_of_a_predecessor_prevents_no_resumption` covers the list.

**Cost.** `--trust-disk` on a copy that predates the replica's last boot takes effect only at the second start. A restart record of an earlier build is ignored once.

**Planted bugs.** This rule detects most of what the tokens do. Three patches that disable tokens survived 2,000 seeds, so they now disable this rule too.
