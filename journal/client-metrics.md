# Metrics by certificate

An operator could see an overload, but not which client caused it.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where is latency measured? | At the entry point, from a request's arrival to its answer | The primary sees no wait before forwarding. Neither sees the wait for credit, which shows only as refusals. |
| Who counts? | The host, from one action for each answered range | Counters in the status would be copied every few milliseconds, and sent to every caller of `status`. |
| How are labels bounded? | 100 names. A new one replaces a name without a connection, or else counts as `(other)`. | The busiest names would change between scrapes, and break their rates. |

The cost is one lookup and three atomic additions for each request. It was not measured.

## Subscribers

A page of the log needs no shared encoding: its bodies are reference-counted and have their checksums, so only headers are copied for each subscriber. Each export still computes its own page.
Subscriptions and exports now prefer a standby in the zone of their entry point, because no commit waits for it.
Without a standby, on an idle machine that also ran the readers, 3,000 subscribers raised the writers' p99 from 1.5 to 34 ms, and 3,000 exports from 2.6 to 44 ms.
