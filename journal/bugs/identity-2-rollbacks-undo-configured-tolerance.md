# identity-2: two rollbacks undid a tolerance from one configuration file

**Found by** an independent tester (a model).

**Symptom.** Three of five voters stored the configured 2 of one of them. Two rollbacks then lost a commit.

**Cause.** The primary's own proposal lacked the check of the operator's command.

**Fix.** The check is in the function that creates the membership for both.

**Test.** `configured_rollback_tolerance_is_stored_only_if_that_many_rollbacks_cannot_undo_it`.

**Cost.** A configured value is stored only while enough members run. Until then each replica uses the highest that it hears of.

**Not covered.** If members fail between the check and their write of the entry, `status` shows the value with too few copies. Only the command waits for the copies.
