# overload-7 to 9: three regressions of the deadlines and the unbounded prefetch

An independent tester (a model) found them. The reproduction `clients-12` also showed the second.

| Id | Symptom | Cause | Fix |
|---|---|---|---|
| overload-7 | A batch over 512 KiB with one old id was never ordered while other clients repeated old transfers. | It needed eight times its size free among 4 MiB of running queries, so no other could run. | No request needs more than 3 MiB free. A large one can still wait while others keep over 1 MiB running. |
| overload-8 | After a pause of the cluster, waiting calls failed as overloaded with most of their timeout left. | The requests that had waited for the pause counted as samples of the latency. | A long time without any reply discards the estimate, and the samples of the requests that were in flight. |
| overload-9 | A batch of scattered old ids was never ordered at a high load. | Each checkpoint restarted its job, which took longer than their interval. | A job is repeated at most twice. The executor then reads, which delays the others. Keeping the loaded data across a checkpoint would avoid that. |
