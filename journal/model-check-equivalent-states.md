# Equivalent states in the check of real replicas

## Problem

After `ee27043c`, `real_replicas_are_safe` visited 9.0 million states on one thread. It took 642 s in a loaded CI run, and ended last.

## Finding the fields

For each field of the interned nodes, a script counted the distinct nodes that remain without it. The restart record, the first guess, splits none.
Two fields split nodes and decide nothing in the model. `sync_waiters` names no other replica, because requests enter only at a primary.
`view_unsynced_since` is a timer, and time stands still.

| 3 replicas, 1 view, 1 request, 1 fault | States |
|---|--:|
| Before | 2,401,826 |
| Without `view_unsynced_since` | 2,225,815 |
| Without `sync_waiters` | 112,930 |
| Without both | 102,094 |

The test now has 1.4 million states, and the search through a view change 133,614 instead of six million.

## Whether it checks less

A temporary build recorded each state of the cluster without those two fields. The old search had nodes that the new one lacks. They differ only in
the waiting time of a repair transfer (`wait` and `waited_until`), which follows `stream`, a structure that was already ignored. Without those too, both searches
have the same set of states: 43,659 at the bounds above, and 41,363 with 4 replicas and no request.

## Threads

Each step took several read locks that all threads share. With 4 replicas, 922,762 states cost 17.6 s of CPU on one thread and 21.0 s on six.
Lock-free tables (`papaya`, `boxcar`) first cost 31.9 s, with incremental resizing and `get_or_insert_with` on every read. Blocking resizes and
a plain `get` gave 20 µs per state on six threads, against 23 µs. These are single runs on a loaded machine.
