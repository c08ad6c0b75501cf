# A changed type converts data of `a31b98e` silently

- **Found by:** a review of the upgrade path; it was a known issue.
- **Symptom:** A logged `Vec` of `[2, 1, 2]` replayed as the `BTreeSet` `{1, 2}`, and a renamed field beside a flattened map was reset.
- **Cause:** That release let a type convert its input, and wrote fields like map entries. The same bytes are thus correct for an unchanged type, and wrong for a changed one.
- **Fix:** Such data is decoded by the current rules. If they refuse it, or a flattened map has a string key, the replica stops unless the application declares `HAS_UNCHANGED_TYPES`. The error names that step. Clients can no longer send that format.
- **Rejected:** Deleting the old rules would make some backups unreadable. A start option would let an operator vouch for types that only the programmer knows.
- **Test:** `request_of_the_second_format_is_not_converted_after_a_change_of_its_type` and `flattened_map_of_the_second_format_requires_an_unchanged_type` in `crates/vsrlog-core/tests/typed.rs`.
- **Cost:** Data of that format is decoded twice.
