# Acknowledged headers inflated the primary's window

- **Found by:** the simulator: seeds 47699, 140799, 199799 and 328449 at `a31b98e`.
- **Symptom:** the primary queued over a second of entries for one link.
- **Cause:** a backup that has a body acknowledges its header at once, and the window's rate counted the whole entry. The primary then filled
  that window with the bodies of its own clients.
- **Fix:** in a view in which the primary has sent such a header, the window grows only to twice the unconfirmed bytes.
- **Tests:** `acknowledged_headers_do_not_let_the_primary_queue_a_burst_of_its_own_clients`, `primary_queues_no_burst_beside_other_entry_points`.
- **Cost:** such a primary needs about four round trips to reach its largest window. Throughput was not measured.
