# Importing CSV exactly once

`import-jobs.md` has the design that replaced both of these. Commit `0230f188` has the last of their code.

## Problem

A migration of 3 million bank rows needed a program of its own, because the command took 72 ms for each transfer. A loader must survive an interruption, and a
repetition weeks later must pay nothing twice. A transfer id needs a time within the last 24 hours, so it cannot be a pure function of a row.

## Options

| Where the identity of a row lives | Why not, or why |
|---|---|
| A state file beside the input | It is lost with the machine, or when the file is mailed to a colleague. |
| A unique reference for each row | It is forgotten after 7 days, and 10 million rows take 640 MB on each replica. |
| An id from the hash of the whole file | Correcting one declined row would pay all others again. |
| An id from a stored time, and a hash of the import's name and the row's values | Chosen. An account stores the time, because accounts are permanent and their creation is idempotent. |

The name is required. With the file's name as a default, next month's `rent.csv` would be skipped as already paid.

A declined id never succeeds, and an unused one leaves the window, so those rows need new ids. Looking their old ids up would race with a request that the interrupted run still
has in flight. A row is therefore submitted with the id of each attempt in turn, and moves on only after `id_already_failed` or `id_out_of_window`.

That alone would pay a row twice if it succeeded in a second attempt, and `reset-time` then brought the first attempt's time back into the window. A run therefore first looks up the ids of the later attempts, and drops the rows that succeeded.

## Speed

An import of 10 million rows with a date and a text reference took 41 s, of which the command used 30 s of CPU time. That is one run against three replicas with 1 million accounts and their directories
in memory, on a busy machine. The trial balance then equalled the sum of the file.

## The second design

### Problem

An independent tester (a model) reproduced 21 bugs in the design above, after several rounds of patches. They had three causes. The id of a row was a hash of its
values, so an edit of a paid row made a new row, and nothing could list what a name had paid. `NotFound` and `id_out_of_window` counted as final, although a running
import or a `reset-time` can change both: 600,000 rows made 1,104,000 payments. And the parser accepted files that had two readings.

### Identity

| Option | Why not, or why |
|---|---|
| Binding a name to the hash of its file | It is the least code. But corrections then need a new name, and a repetition of the old name pays the declined original beside its correction. |
| A required column that identifies rows | Most files from banks and spreadsheets have none. |
| Passing the previous file with each correction | People correct a file in place. |
| An id from the attempt and the row's index | Chosen. An attempt stores its row count, so a lookup of all its ids returns what it paid, without its file. |

A file is accepted only if each paid transfer has a row of its own in it. So the payments of a name are always rows of the latest accepted file, whatever was edited, and the
stored options and the probing of ordinals are gone. One ambiguity remains: whether a row is the paid one or an equal unpaid one. It cannot cause a second payment,
but it can hide a missing one, so such a file is refused if it is short enough to be a remainder, or if its ignored cells have changed.

Opening balances keep their ids, because an account identifies its row without a guess, and because one name may cover a file for each currency.

### Finality

| Option | Why not, or why |
|---|---|
| Never leaving an unused id | An import that was interrupted for more than a day could not be resumed. |
| Recording that an attempt has expired, and checking that before each batch | A process that is paused between the check and the batch still pays after a reset. |
| A guard transfer that is linked to each row | It doubles the history. One guard for each batch fails with the first declined row. |
| Deciding each unused id with a declined transfer | It needs no change of the ledger, but adds a record for each unsent row, and cannot decide an id outside the window. |
| A batch that executes only while an account does not exist | Chosen. The next attempt creates that account. It adds no state, but needs version 2 of the ledger. |

The declined transfers remain for attempts without a guard: those of release 0.2.0, and those that begin before a cluster has activated version 2. Refusing imports until
then would stop them for as long as one member is down. For such an attempt, one case is open: its process stays paused while log time jumps by more than a day, another
import takes over, and log time is reset.

The ids of release 0.2.0 cannot be listed by lookups. An option that states that the file is unchanged would have put the guess on the user, so the import finds them with an export.

One batch is in flight at a time. With four, a refused batch was followed by three that executed.

### Parser

Requiring `--control-sum`, and naming every unknown column, would have refused nearly every ordinary file. The parser instead refuses the signs of damage and the unknown columns that
state a currency, a direction, a status or uniqueness. That list cannot be complete, so every other ignored column still gets a note.

### Cost

Each release imported 1 million rows with a date, a text reference and unevenly chosen payees into three replicas of the new release, alternately, on a machine with a load average above 100.
The payer's balance equalled the sum of the file each time.

| Command | First run | Repetition | Peak memory |
|---|---|---|---|
| Release 0.2.0 | 7.8, 5.2 and 7.2 s | 9.9, 5.1 and 6.9 s | 377 MiB |
| The second design | 5.4, 5.4 and 7.6 s | 5.2, 6.2 and 5.5 s | 345 MiB |

The difference is within the noise. Over a distant link, each batch of 8,000 rows now costs a round trip, which is not measured.

## Split amounts

### Problem

An unquoted `1,234,567.89` has the right number of fields in a row that omits two cells. The check compared only the first of those cells with its column, and had been
patched for six bugs.

### Options

| Option | Why not, or why |
|---|---|
| Refusing every row that has a second reading | It refuses ordinary files, such as one with whole amounts before a `code` of three digits. |
| The shortest reading | It paid `1,234,567.89` as 1.00 before a `reference`. |
| The longest reading, compared with the first column | It paid that amount before a column of fees, and refused a cost centre and a tax. |
| Each cell of every reading, compared with its own column | Chosen. |

A file is refused unless each cell of each reading is an ordinary value of its column. The evidence comes from cells that are part of no reading.

| The cell | It is ordinary if |
|---|---|
| The first after the amount | Its column has no text, and has a number of its shape. A whole number needs no such number in a column that is read, nor does a round one such as 4100. |
| A later whole number | Its column has a whole number, is read, or has no text. |
| A later number with a fraction | Its column has a number with a fraction. |
| The amount, in a reading that ends with a fraction | The other amounts do not all have a fixed number of decimals, as `500.00` has. |

The first cell keeps the earlier rule, so each file that was refused is still refused. That rule is not used for later cells, because it would refuse `50,10,123` under
`amount,code,reference` whenever another reference is text.

### Cost

`reproductions/files/split_amount_corpus.py` generated 40,000 files with 1 to 100 rows, eight notations and up to four further columns, and gave each to both builds.

| Files | Both builds refuse | Only the new one refuses | Only the old one refuses | Both accept |
|---|---|---|---|---|
| 20,000 with a split amount | 13,962 | 1,267 | 0 | 4,771 |
| 20,000 intact | 1,255 | 12 | 0 | 18,733 |

The corpus is dense in ambiguous cells, so these are not the rates of real files. In a sample of about 100 small split files that both builds accept, the parts landed in columns
of similar numbers, no other row showed what the column has, or the amount had a padded decimal comma such as `12,5000`. Only `--control-sum` detects those.
