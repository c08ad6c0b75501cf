# One load from several client machines

## Problem

On virtual machines a client sends at most about 230 MB/s, which is barely the 192 MB/s of 3,000,000 transfers/s, and 10,000
clients take more than its 8 cores. Independent runs cannot be verified: every answer depends on all transfers before it.

## Options

- **Each process writes its records to a file, and a later command merges them.** The user would have to start them at
  one instant and copy the files, and real-time order could not be checked across unsynchronized clocks.
- **One process starts the others.** That is a remote command channel in a ledger's binary.
- **The user starts each process, and they meet over TCP.** Chosen. The schedule is a function of the scenario, so each process
  computes all of it and keeps its own clients' batches. A duplicate from another machine has the same ids because all share one Unix origin.

Converting times with one estimated offset would report violations of real-time order that are only clock error. Each poll
bounds the offset instead; sends take the lower bound and replies the upper.

The replicas' processor time was first read from the latest status at both ends of the measured time. An overloaded
primary answered no query in between and showed 0.0 cores, so the figure now spreads the time between two answers over their interval.

## First results

Six replicas and three client machines with 8 cores each, on tunnels, in a release build without link-time optimization and before the
changes to the data path. One run each of 6 to 45 s, all verified, with 2 to 4 million accounts (40 million for full batches at 1,500). Each MTU had other machines.

| Load | MTU 1,500: p50 / p99 (ms) | MTU 9,000 |
|---|---|---|
| 150,000/s in full batches | 13.8 / 25.6 | 13.2 / 30.5 |
| 1,000,000/s | 13.3 / 45.9 | 9.0 / 16.6 |
| 3,000,000/s offered | 1,272,000/s | 2,859,000/s |
| 10,000 clients, 150,000 requests/s offered | 62,000/s, one view change | Not run |
| The bare link: 64 bytes; 512,000 bytes | 2.5 / 3.6; 5.6 / 8.2 | 2.8 / 4.1; 7.4 / 10.3 |

Each client process used 1.3 cores at 3,000,000/s, and 4.2 with 10,000 clients. With 10,000 clients the limit is the primary's single client
thread: four threads served 100,000/s. Discovery of the packet size is not the cause, because the transport without it also stopped at 50,000/s with a p99 of 4.1 s (3.1 and 3.2 s with it).
