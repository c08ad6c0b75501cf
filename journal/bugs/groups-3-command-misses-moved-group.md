# groups-3: a command does not find a group that has moved or was deleted

- **Found by:** an independent tester (a model).
- **Symptom:** `tail --follow --group` waited for ever after a deletion, or after all members had moved while it was suspended.
- **Cause:** The commands resolved the route once, and connected as to a cluster.
- **Fix:** They take their connector from the library's router.
- **Test:** The reproduction `groups-3`.
