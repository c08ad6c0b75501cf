# final1-2: the audit adds a removed replica again with its revoked key

- **Found by:** an independent tester (a model).
- **Symptom:** `fernhollow-audit local` failed with `NoCrash` by its fourth replacement, so no long run could pass.
- **Cause:** Members now revoke the key of a removed replica, and the audit kept that key for its spare.
- **Fix:** The audit issues a new key after each removal.
- **Test:** `replacements_can_reuse_an_id`.
- **Cost:** None.
