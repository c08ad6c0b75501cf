# Imports as jobs of the ledger

## Problem

The import had 71 of the project's 808 bug notes, 67 of them since release 0.2.0, and 13 open ones. `csv-import.md` records two designs and their patches. Both had the same two faults.

- The command ran a transaction from the client, and **inferred** which rows were paid from marker accounts, derived ids and the transfer history. Each wrong clock, deletion, suspended
  command or edited file was a new case for that inference.
- The parser **judged** from the values whether a file was damaged, or whether an unknown column mattered. Its heuristics accepted 4,771 of 20,000 damaged files of an adversarial corpus, and refused intact ones.

## The job

The ledger stores each row's result in the op that pays it, and skips a row whose stored result is final. Nothing else is needed for a row to succeed at most once.

| Question | Options | Choice |
|---|---|---|
| What identifies a row? | A hash of its values lets rows move, but cannot tell equal rows apart, which caused five bugs. | Its index. The row count is fixed once a row is paid, and `--skip-line` replaces removing a row. |
| Who executes the rows? | Requests of the command would keep Ctrl-C as a stop, but leave a half-paid file when the command dies. | Timer ops. The library limits them to 100 a second and half of the apply thread. `import cancel` stops a job. |
| Which ids do rows get? | An ordinary id needs a read of the history, which no timer can do. | The reserved form of expiries, with one counter for both. |
| How are results stored? | A record for each row takes 16 to 24 bytes for ever: 6 to 9 GB a year at a million rows a day (calculated). A map of only the failures takes about 150 bytes for each. | Spans of rows with one result and consecutive ids, 24 bytes each. A page of 2,048 paid rows is one span. |
| How is an edited paid row found? | A hash for each row has the cost above. | One additive digest of the paid rows. Only after a mismatch does the command read the history, to name the line. |
| How do concurrent commands meet? | One staging area for each name lets commands fence each other in a loop, as the attempts did. | Each command has its own upload. The commit compares the job's run count, and a loser with the same file waits for the winner's run. |
| How does a dry run predict? | A second copy of the rules in the command would drift. | It runs the job on a `Ledger` in the command's process, with a copy of the accounts. |

Files of balances used to share a name, so that an account got one opening balance. A name is now one file. The rule that replaces this needs no state, and holds across
names: an opening balance fails if its account has a transfer.

An import of an earlier release is **adopted**: the first repetition reads its payments from the history, and records them in a run that pays nothing. That run cannot be
cancelled, because a later one would pay the rows that it had not recorded. Refusing such names was simpler, but left a half-paid file without a way to finish it. This is
the only inference left, together with the lookup of old opening balances. It is safe because a command of an earlier release cannot connect any more.

## The parser

It needs the producer's control sum or an explicit waiver, the header's field count in every row, and a use for each column. A split amount, a lost row and a pair of stray quotes all change the
sum, so the heuristics for them are gone. The cost is one more option for every command, and one for each column that is not read.

A seeded test damages 6,000 random files in nine ways, and requires a refusal or the same rows. It found one fault at once: `","Lee, Ann"` was accepted, because quotes were checked only in records of several lines.

Of 69 variants of one file as spreadsheets and other programs save it, 52 were imported with the same transfers, 17 were refused with their cause, and none was misread. The refused ones have an
exponent, a further column, or cells that are no amount, id or date.

## Another ledger's history

A loaded batch is an ordinary batch with a past time in place of log time, and the ledger admits one only before any other write. Times then ascend, so the journal, the id window and
all searches by time needed no change. One op with several times would be faster, but a statement begins at an op, so it would have begun at the wrong transfer.

An id is kept only if it holds a time near that of its transfer, because the index is ordered by id time. Any other id becomes the reference.

## Measurements

These are release builds on a shared 32-core machine with a load average of 50 to 170, so they show only the order of magnitude. The file has 2 million rows among 1 million accounts,
and three replicas have their directories in memory.

| Three runs each | `0230f188` | As a job |
|---|---|---|
| The whole command | 5.6, 4.9 and 4.8 s | 34.3, 20.8 and 20.1 s |
| p50/p99 of 2,000 single transfers a second, before the import | Not measured | 3.7/17.0, 0.9/7.0 and 1.6/5.3 ms |
| The same during the job | Not measured | 7.4/31.1, 1.6/9.1 and 1.4/5.1 ms |

**The job is four times slower,** because the timer allows at most 100 steps of 2,048 rows a second. Larger steps would delay other requests for longer. The latencies are the medians
of each second's percentiles, and the machine's load fell during these runs.

A step took 2.4 ms of the apply thread, and staging a page 0.9 ms, in one run on one replica. About a third of a step was XXH3's 128-bit hash of each row, which two chains of SplitMix64 have
replaced. That gain is not measured. A request that arrives during a step waits for it, as it does for any batch. The decoding and the account lookups could move to the preparation threads.

## What the first tester found

All of these were in the command's comparison of a file with its job. The ledger's rule for a row index held.

| Fault | Wrong assumption | Fix |
|---|---|---|
| A repeated command restarted a job that was cancelled while it waited. | A stopped job is one that the user wants to continue. | A command reads the job's state before its file, and starts no run after another. A cancellation counts as one. |
| A paused command paid a row that a later one had skipped. | The digest of paid rows makes the order of two commands irrelevant. | The same, and a command with unpaid rows commits a run even if it is empty. |
| A duplicate moved to another index, and was paid after its reference had expired. | Only paid rows need a fixed position. | A second digest fixes the duplicates. |
| An old opening balance was booked again with `--allow-used-accounts`. | One file can adopt a name, although files of balances could share it. | Old balances are looked up in each repetition. |
| A corrected import of 0.2.0 was refused with both of its files. | That release's last attempt had one file. | `--assume-intact` waives its declined rows. |

Two further finds were regressions of the new design.

- With `--no-control-sum`, an unquoted `1,234.56` in a row without its last field was paid as 1.00, which the old heuristics had often refused. The rule is now exact and has no state: without a control sum,
  a row is refused if its amount and the following fields also read as another amount. It costs `--assume-intact` for an intact row such as `500,410`, unless the last column is a required one.
- A total at a time after the last loaded row could still change. The ledger knows that a load is open, so it now refuses that time. Ending the load at such a read would have let any reader stop a migration.

## Lines

The commit that replaced the import deleted 2,120 lines of the ledger's sources and added 3,097. **The product grew by about 1,000 lines,** where the design had estimated 1,000 fewer. The job takes
about 1,000 lines, the dry run 220 and the adoption 310, and the last two were not in the estimate. Its tests lost 753 lines and gained 981. The reproductions lost 59 scripts and about 2,500 lines.
Loading a history added about 400 lines.
