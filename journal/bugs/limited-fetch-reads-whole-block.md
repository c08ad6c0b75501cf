# Many subscribers of old records got a fraction of the history's rate

**Found by.** An independent tester (a model).

**How it showed.** 800 subscribers of one replica got under 1.5 MB/s in total, against 16 to 40 before fetches had a size limit. With
`transfer_rate_mib_s = 16`, 128 got 7.5 MB/s against 17. Each figure is from one run of 30 s on an oversubscribed host.

**Cause.** Each limited fetch read its whole stored block, and was paced for it. A subscriber that waits for over 1 s asks for less, so the
same reads delivered fewer records.

**Fix.** The first partial fetch of a block caches its record index, and later ones read only their range. A block of several chunks, which
takes an op of 1 MiB or more, is still read whole.

**Test.** `limited_fetches_read_a_stored_block_whole_only_once`.
