# Importing CSV exactly once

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
