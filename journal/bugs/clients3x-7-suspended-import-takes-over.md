# clients3x-7: an import that is suspended before its first write takes over from a later one

- **Found by:** an independent tester (a model).
- **Symptom:** The user suspended a command while it checked its file, imported a file with fewer rows, and resumed the first command. That paid the
  removed rows, each once.
- **Cause:** Commands are ordered by their first write, and the cluster knows nothing of one before that.
- **Fix:** None. The command could read the number of the next attempt before it checks the file. That shortens the interval, but cannot close it,
  because a command that is suspended before its first message equals one that starts later. It would also make the check of a file need a cluster,
  and refuse the later command whenever the earlier one finishes its check first.
- **Test:** The reproduction `clients3x-7`, which is expected to fail.
