# break2-clients-3: a finished file of balances stops the import of another file

- **Found by:** an independent tester (a model).
- **Symptom:** Its repetition booked nothing, and fenced a running import with the same name.
- **Cause:** Any other file took over, so that a running import of transfers cannot pay rows that were edited. Files of balances are independent.
- **Fix:** None. Two attempts let a finished file fence nothing, and both were undone. The first failed the control of clients3x-3, and the second caused break3-clients-4.
  An attempt does not record its accounts, so another file cannot be told from an edit of this one. Recording them would not suffice. A user who
  replaces the rows of a finished file by wrong ones, and then reverts it, runs the same commands on the same bytes as one who has two independent files. The first needs the fence, and
  the second does not. Stopping books nothing wrong, and the stopped import can be repeated.
- **Test:** The reproductions `break2-clients-3` and `break3-clients-5`, which are expected to fail.
