# promises-2: a primary with a new disk answers `data_damaged`

- **Found by:** an independent tester (a model).
- **Symptom:** A replica that was still copying the history became the primary. A batch of scattered, repeated ids was refused, and other clients' writes waited 4 s. Two replicas had every block.
- **Cause:** The refusal followed a timeout, which had to be short because the whole queue waited. [refusals-1](refusals-1-refusal-during-repairs.md) had kept that design.
- **Fix:** [Requests that wait for stored data](../awaited-data.md).
- **Tests:** `request_waits_for_the_only_intact_copy_and_delays_no_other_session`, `only_other_sessions_overtake_a_request_during_its_read`.
