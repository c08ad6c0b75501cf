# links-2: a client never left an entry point with a slow link

- **Found by:** an independent tester (a model). The fix of [datapath-2](datapath-2-large-replies-hang-client.md) caused it.
- **How it showed:** An append of 1 MB timed out on a link of 200 kbit/s, although four replicas had fast links.
- **Cause:** Any progress of a large transfer postponed the retry timeout, without a limit.
- **Fix:** The postponement ends after 8 s without an answer. A further slow entry point [gets longer](record3-3-slow-uplink-repeats-request.md).
- **Test:** `client_leaves_an_entry_point_whose_transfer_progresses_too_slowly`.
- **Cost:** A single transfer that takes more than 8 s competes with its retries, as it did before the postponement existed.
