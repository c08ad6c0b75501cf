# peers-3: no alert fired for replicas that left service discovery

- **Found by:** An independent tester (a model).
- **Symptom:** With one or all pods deleted, no alert fired.
- **Cause:** The rules needed an `up` series, which ends with its target.
- **Fix:** `VsrlogReplicaMissing` compares the targets with the new gauge `vsrlog_members`. `VsrlogNotServing` covers every job that had a target in the last day.
- **Tests:** Two cases of `deploy/alerts_test.yml`, and the reproduction `peers-3`.
- **Cost:** `VsrlogNotServing` fires for a day after a cluster is retired, and ends after a day without any target.
