# store-4: reordered fields of a table's value diverge in a rolling upgrade (open)

- **Found by:** an independent tester (a model).
- **Symptom:** A build that reorders the fields of a value, or adds an empty one, stops as diverged beside the previous build. The previous build runs again.
- **Cause:** Replicas compare the hashes of pages, which have each value's fields in the order of their declaration.
- **Why it is open:** A canonical encoding, or a digest of the decoded values, changes the checkpoints of every store. Each rolling upgrade from release 0.2.0 would then
  diverge. A new format of the log could select it, but a primary starts its views in its newest format, which 0.2.0 cannot join. The fix needs a format that
  is activated only once every member supports it. Copying the field order of an existing entry fails for an empty table and for one with several orders. None of these was built.
- **Test:** The reproduction `store-4` is expected to fail.
- **Remedy:** Shut down all replicas for such a change, as the manual of the store now says.
