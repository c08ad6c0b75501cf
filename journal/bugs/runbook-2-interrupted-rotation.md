# runbook-2: an interrupted rotation locked out nothing

**Found by.** An independent tester (a model).

**How it showed.** After a kill of `add-authority`, `remove-old-authority` succeeded and removed the new authority.

**Cause.** The certificate was stored before its key, and the last step kept whichever authority matched the key.

**Fix.** The key is stored first under another name, and a repetition finishes the command. The last step refuses the
key of any authority but the last.

**Test.** `interrupted_rotation_never_removes_the_new_authority`,
`add_authority_can_be_repeated_after_a_failed_write_of_the_key`.
