# break-time-5: concurrent `limits` commands undo each other before version 2

- **Found by:** an independent tester (a model).
- **Symptom:** With one member absent since the upgrade, three concurrent commands exited with 0, and one change was lost.
- **Cause:** Without the conditional operation of version 2, the command wrote back the limits that it had read.
- **Fix:** The command waits for the activation up to its timeout, and then refuses. A command that sets all three limits reads none, and works in any
  version.
- **Rejected:** Reading the log between the read and the write, and repairing the result. A lower `--reference-age` forgets references at once, so no
  repair restores them.
- **Test:** The reproduction `break-time-5`, which now accepts a refusal that changes nothing.
- **Cost:** While a member has never run this release, the operator must pass all three limits.
