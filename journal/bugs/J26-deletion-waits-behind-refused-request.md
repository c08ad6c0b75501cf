# J26: a deletion waited behind a request that full disks refused

- **Found by:** a model that read the manual and the journal.
- **Symptom:** On full disks, a deletion timed out if its client had sent another request before it, even after that request's own timeout.
- **Cause:** A session keeps its order, and repeats a numbered request until it has an answer.
- **Fix:** The client knows which requests are deletions. One gets its number only after the earlier requests are answered. If full disks refuse those, they fail, and the
  deletion goes to a new session, whose registration ends the old one.
- **Rejected:** A second session for deletions would let earlier requests execute after them. Admitting those requests would spend the reserve that the deletion needs.
- **Cost:** A deletion waits for one more round trip behind requests in flight. Requests before it fail early on full disks. A client of another state machine must call `set_deletion_filter`.
- **Test:** `deletion_succeeds_after_a_refused_request_of_its_session`.
