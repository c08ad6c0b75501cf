# Recording the last deleted transfer

## Problem

A reader that continues directly after the deleted transfers has missed nothing, but the ledger did not know where those ended, so two readers inferred it.

- An export read the deleted op's request from the write-ahead log, and counted its items. That failed once the log was trimmed, and for an op that ended with a retry or was an expiry.
  Import jobs made it common, because their steps have no request.
- After a reset of log time, the search by time took the last deleted *write* for the last deleted transfer, and reported `Trimmed` for the times between them.

## Options

| Option | Verdict |
|---|---|
| The deleting write reads the last record | An archive that is down would stop the commits at that write. |
| The last transfer of an op has a position at the next op | It does not help positions that are already stored, or the search by time. |
| The client reads the record between the deletion's two writes, and stores its op, index and time (**chosen**) | It is the pattern of the deletion's plan. |

The export's read of the log is deleted. The bound that the search by time inferred stays for the deletions of earlier releases.

## Cost

A deletion takes one more read and one more write. Between its first write and the new one, and after a deletion by an earlier release, a resumed export fails with `Trimmed`, even if the log still has the request.
