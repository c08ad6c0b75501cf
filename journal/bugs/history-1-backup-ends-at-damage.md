# A backup ended at damage across the checkpoint

- **Found by:** an independent tester (a model).
- **Symptom:** `backup create` succeeded without the acknowledged requests after the checkpoint.
- **Cause:** The fix of admin-8 tolerated a damaged range by its first op, although it could extend past the checkpoint.
- **Fix:** Its last op decides. A backup also checks that it reaches the committed op before it saves the catalog.
- **Test:** `damage_across_the_checkpoint_fails_a_first_backup`.
- **Cost:** That replica gives no backup until its repair or its next checkpoint.
