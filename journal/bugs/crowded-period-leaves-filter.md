# Commits collapsed when one period outgrew the filter

- **Symptom:** With a limit of 768 MiB and over 18 million ids of one time, commits fell to 10,000 transfers/s or less, and so did the replay after a restart.
- **Cause:** The filter dropped the whole period, and each new id then read a page of each of its runs.
- **Fix:** A [Bloom filter](../crowded-milliseconds.md#more-ids-than-the-runs-have-room-for) of the same size takes over.
- **Tests:** `few_new_ids_cost_reads_if_their_millisecond_exceeds_the_size_of_the_filter` and `stored_ids_are_recognized_while_dates_alternate_and_expire`.
