# Packing transfers in the client

## Problem

A full batch was 512 KB. Every byte crosses two links and is synced by six replicas on one disk, which costs
about 6 µs per KB of latency (`large-request-latency.md`) and bounds the peak rate. Much of a batch repeats: the
time in the ids, the ledger, the flags, the high bytes of amounts, and busy accounts.

## Options

Bytes per transfer in a batch of 8,000 with ULIDs, amounts below a million and 40 million accounts. Only the
first and the last row were built; the others are calculated. Commit `6d42ce1` holds the plain form.

| Form | Random 128-bit accounts, uniform | The same, Zipf 1.0 | Sequential accounts, uniform |
|---|---|---|---|
| Plain | 64 | 64 | 64 |
| Columns without the high bytes that all values share | 47 | 47 | 23 |
| Also a dictionary of accounts, with a u16 index for each side | 51 | 39 | 27 |
| Instead a bit for each side, and an index only for a repeat (**chosen**) | 47.2 | 36.6 | 23.3 |

About 9,900 of the 16,000 sides of a Zipf batch name distinct accounts. The list of accounts also is the list of
lookups, so a replica does 38% fewer. A general compressor was not tried: 42 of the 47 bytes are random, and what
is left to find is exactly the structure above. Packing to the bit would save about 1.5 bytes, and a value would
no longer be one load and one mask.

A 128-bit field is two 64-bit columns. That keeps all arithmetic in one register, and packs ids such as
`tenant << 64 | number`, whose shared bytes are in the middle.

One transfer takes 71 bytes with its header instead of 72, because leading zeros are dropped too. Ids that are
random in all 128 bits take 52.2 in a full batch. The worst case is 64.25 and 17 for the request.

The reply was one byte per transfer. It is now a bitmap of failures and a column of their codes: 1,042 bytes for
8,000 when all failures are of one kind, which is one packet instead of seven. A batch that consists of retries with
mixed results takes 9,000.

## Cost

`encoding_benchmark`, medians of 201 batches of 8,000, at a load average of 65 on 28 shared vCPUs at 2.9 GHz:
encoding takes 135 to 257 µs and decoding into 64-byte records 90 to 178 µs. **The target of 0.1 ms is missed, at
least on a loaded machine.** A batch of Zipf transfers saves 220 KB, or about 1.3 ms by the figure above. A replica
decodes a large batch while it waits for the commit. One transfer takes 0.1 to 0.3 µs each way.

The first decoder read all ten columns for each transfer in place, and took 170 to 250 µs. Decoding one column at
a time was expected to be much faster and was not, until its loop also lost the bounds check per value. The profile
is flat, and the machine's load differed between these runs, so the gain of each step is not established.

With optional fields a transfer has 112 bytes, and a full batch no longer fits a core's cache. One pass now finds the varying bits of all fields: it takes 20 µs, and
replaces seven strided passes of 10 µs and two over the accounts. A full batch takes 222 to 266 µs on an idle machine, against 198 to 240 µs for the transfers of 64 bytes.
The passes were timed in a separate program; the whole encoder with 112 bytes and the old passes was not.

The search for repeated accounts takes 136 µs of that. The guess was a chain of dependent loads and stores, but four passes without such a chain took 128 to 137 µs.
`bench` reports the encoding as `encoding_p50_ms`.
That is about 0.53 ms, because its buffers are cold, and because it includes the conversion from the harness's records. Slots that hold a side instead of a list index,
in three or four passes, gained nothing either: 99 to 101 µs against 98 in a separate program.

## What it costs elsewhere

- The checkpoint interval counts log bytes, so 256 MiB is now 6 to 15 million transfers instead of 4.2, and more ids
  are in memory between checkpoints. `ledger-apply.md` makes up for that down to about 36 bytes per transfer.
- Concurrent calls cannot be coalesced by concatenating their encodings. The coalescer collects plain records, and
  packs them once per request.
- A consumer of the raw log needs the decoder, or `export_transfers`.
