# Damaged and hostile input

## Incomplete messages
A header made the receiver allocate its body, up to 8 MiB, and nothing counted that. With 12 MiB of
stream windows, each of a thread's 16,384 clients could pin 28 MiB for ever. A wrong `body_size` also
blocked its lane until later messages had filled the body.

- **Disconnect the oldest holder above a limit.** Rejected: under an honest overload it discards the
  message that is nearest to completion.
- **Estimate what quinn buffers from its byte counters.** Rejected: duplicates and packet overhead cannot
  be told from data behind a gap.
- **Grant windows from a pool.** Rejected: credit cannot be revoked, so idle clients would keep the pool.
- **Chosen:** large bodies wait for a budget, a message that stalls for 5 s is rejected, and the `n`th
  client's window is 256 MiB / `n`. The windows of 16,384 clients then total about 1.7 GiB. A large
  request in a small window costs one more round trip.

A flood of status queries delayed another client by up to 70 ms in a debug build, because 4 MiB of them
is 18,000 events in the protocol's one queue. A client now has at most 512 unprocessed messages.

## The speed of verification
Decoding from memory had measured 4 to 6 GB/s on a saturated machine, against a goal of 10. But the transport never
decodes from memory: it has just copied the body from decrypted packets, which leaves it in the core's cache.
`measure_codec` now does the same and gets 14 to 18 GB/s, and a timer inside a running primary gave 13.6 GB/s over 312
full batches. Hashing each packet as it arrives was therefore not built. On a quiet core, a body in no cache is
verified at 10 to 18 GB/s, where one load per cache line reaches 18 to 26.

## Fuzzing
Random bytes never pass a checksum, so the targets patch valid bytes and seal them again. That models
memory that was damaged before the checksum was computed. The message and ledger decoders had no failure.
Storage trusted whatever had a valid checksum:

| Finding | Change |
|---|---|
| A record's `payload_size` made the scrubber allocate 8 GiB | It reads at most to the end of the segment. |
| A record with a commit above its head | It counts as damaged. |
| Without a superblock, entries of a view above the record's gave a head above the replica's view | The view is raised. |
| A superblock whose first segment follows its last, or whose segment number overflows | The copy counts as damaged. |
| A manifest with a chunk above 1 MiB | It is refused. |

A stricter check of the superblock (checkpoint, commit and head in order) was withdrawn. Recovery from a
damaged log can write a commit below the checkpoint, and the next boot would have discarded that superblock.
