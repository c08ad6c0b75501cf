# Latency histograms and deployment files

None of the 48 metrics measured a latency, so an operator could not tell a slow disk from a slow state machine, and a program that embedded a replica had no metrics.

| Option | Why not |
|---|---|
| The `Histogram` of `prometheus-client` | It takes a lock that a scrape also holds, and has no weighted sample. The event loop would lock once per op. |
| A timestamp in each entry, inside the core | The core has one time per step anyway, and the simulator would carry state that it never reads. |
| Atomic buckets, filled outside the core | Chosen. |

The event loop asks the core for the primary's head and commit after each step, and reuses its own clock reading. A step that commits ops adds them to one bucket with one
weight. So the cost is two atomic additions per step, WAL write, applied batch and read, and does not grow with the ops in a batch. It was not measured end to end.

The commit histogram starts when an op is assigned. The wait for admission, which dominates under overload, is visible only at the client.

`vsrlog_cli::register_metrics` uses one registry per process, because `run_server`, `run_command` and `run_replica` would otherwise each need a second form.

In Kubernetes, empty volumes start replacements, which never form a cluster. Formatting an empty volume at a start would turn a replica that has lost its disk
into one that votes for an empty log. So the pods wait in an init container until the operator has copied the initial directories.
