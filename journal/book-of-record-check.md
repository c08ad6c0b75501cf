# Checking the book of record from outside

**Problem.** The ledger promises that its export equals what its clients were told, at any age. The check has to cover 500
million transfers, with kills, an erased replica and a restore, in a quarter of an hour and about 16 GB. The verifier
kept 24 bytes and a hash slot for every id, which is about 20 GB at that size, and a run had one cluster.

## The expected rows

| Option | Cost at 500 million | |
|---|---|---|
| Store the rows | 43 GB | Too large. |
| A digest per op on both sides | A few MB | A mismatch names no row and no field. The audit does this, since its calls are discarded as it goes. |
| **Generate them from the acknowledgements while the export arrives** | 1 byte per transfer, which a run records anyway | Chosen. It does not depend on the reference ledger, which checks the results separately. |

Every replica exports everything, in three adjacent ranges at once. One range for each replica would take a third of the
time, but the replica that was erased would then show a third of its history.

## The replay

Ids are random, and a batch is a function of its seed, so the recorded history tells in advance which ids can occur twice.
The reference ledger stores only those, and counts the others. A collision of two random ids would fail a correct run and
never pass a wrong one. Since few ids are stored, it also keeps those below the window, which a retry of any age needs.

A restore makes op numbers jump by 2^40 or more. The matcher had an array indexed by op, and now has a sorted list.

## A restore on the way

The `backup` fault restored its backup after the run, into one replica, so no load ever ran on a restored cluster. A
`restore` fault now divides the run into phases. Scenario time stands still between them, so one schedule serves all, and
duplicates of batches from before the restore arrive after it. Everything but the backup is deleted first, the archive's
directory too, which shows that the backup is complete and keeps two clusters from needing the disk at once.

## What the runs showed

- On the ledger that read its export from the log, the scaled scenario fails at row 0, whose id had left the window.
- With the journal, three replicas exported 147 million rows each without a difference, at 12 million rows/s together.
  That run took 180 s in the dev profile on a busy machine, on tmpfs, and no process exceeded 5.1 GiB.
- **A wrong guess.** The first runs with an archive passed without using it before the restore. The runner had not created
  its directory, and a replica rightly refuses to, so only the restore did. Nothing required that history had been freed.
  `--wait-for-trimming` now waits in each phase until every replica has left history to the archive, which found this.
