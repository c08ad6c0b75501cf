# apps-15: `delete-history` panicked after deleting

**Found by.** An independent tester (a model).

**How it showed.** Exit code 101 if standard error was full.

**Cause.** `eprintln!` panics if the write fails.

**Fix.** The note and the warning are optional output. No other command uses a printing macro.

**Test.** `deletion_succeeds_if_its_note_cannot_be_printed`.
