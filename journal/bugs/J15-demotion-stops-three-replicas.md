# J15: after a demotion, the primary and the returned zone cannot commit

- **Found by:** a model that read the manual and the journal.
- **Symptom:** with the three other voters down, nothing commits. Without demotion, the same three replicas commit.
- **Cause:** the other three voters may start a view, so these three must not commit.
- **Open:** no fix exists that keeps [automatic demotion](../automatic-demotion.md). The 22 s without replies under short
  partitions were not examined.
- **Test:** `primary_commits_with_a_returned_zone_while_three_voters_are_down` is expected to fail.
