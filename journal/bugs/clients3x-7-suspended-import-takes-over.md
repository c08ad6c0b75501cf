# clients3x-7: an import that is suspended before its first write takes over from a later one

- **Found by:** an independent tester (a model).
- **Symptom:** The user suspended a command while it checked its file, imported a file with fewer rows, and resumed the first command. That paid the
  removed rows, each once.
- **Cause:** Commands are ordered by their first write, and the cluster knows nothing of one before that.
- **Fix:** A command counts the attempts of its name before it opens its file. If a further attempt has another file, the command fences that attempt, pays nothing, and
  asks for a repetition. Refusing without the fence would let the earlier command pay removed rows whenever it finishes its check first. Ordering the two by the
  duration of their checks would depend on log time, which can be reset.
- **Test:** `import_repetitions::command_that_read_its_file_before_a_later_import_pays_no_removed_row`, and the reproduction `clients3x-7`.
- **Cost:** Each import of transfers or balances opens one more session, which raised the median of 30 alternating one-row imports from 137 to 150 ms on a loaded machine. If the cluster is unreachable, an invalid file is reported only after the timeout.
  Two commands with one name and different files that start together can both stop.
- **Limits:** A command that is suspended before its first request has not opened its file. It sends the same requests as one that starts at its resumption, so no
  cluster can tell the two apart, and it reads a file that was corrected in place as it is then.
  A later command that repeats the latest attempt's finished file writes nothing, so the suspended one cannot notice it (the reproduction `clients3x-7b`, which is expected to fail).
  It would need a permanent marker for every repetition. A periodic repetition would then create accounts without a bound, and slow down each further one.
