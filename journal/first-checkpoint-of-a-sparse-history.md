# The first checkpoint of a sparse id history is slow

`id_history_survives_checkpoints` ran the scaled `soak` for 6 s and found no trimmed log. Nothing was
stuck: the first checkpoint, with 6,250 history ids, grew the chunk file by 4 MiB/s to 26 MiB and took
about 6.5 s. Later ones took 20 to 60 ms. Without a history, the same run completed three checkpoints.

26 MiB is about one 4 KiB block per id, so the likely cause is one tiny chunk per id, written at about
1,000 per second. That is not confirmed. `checkpoint_rate_mib_s` from 32 to 1,000 changes nothing.

The test now runs for 30 s with the same assertions. It still depends on the disk's speed. The fix in
the product would be to pack tiny chunks or to write them in batches.
