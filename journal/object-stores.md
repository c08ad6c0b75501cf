# Archives and backups in object stores

## Problem

The history must outgrow the local disks, and a backup must hold all of it. Backups were written with `std::fs` to a directory,
and a gap between two of them was reported by nothing until a `restore --to-op` failed.

## What `object_store` 0.14.3 does, from its source

| Assumption | Fact | Consequence |
|---|---|---|
| A write to a directory is durable | Only with `with_fsync(true)`, which `parse_url` never sets | The stores are built by hand. Otherwise a replica would free its copy of a segment that is only in the page cache. |
| A missing directory is an error | A write creates every missing ancestor, and a read says "not found" | The root is resolved for each call, so an unmounted archive is an outage, and neither an empty archive nor a directory on the local disk. |
| Calls time out | HTTP calls after 30 s including the body, with 10 retries in 3 minutes. File calls never. | Each call runs on a private runtime while the caller waits on a channel, with a deadline and a cancel signal. |
| `with_endpoint` selects the server | `AWS_ENDPOINT_URL_S3` overrides it | The URL's endpoint is set under that key. |
| Unknown options are refused | `parse_url_opts` drops them, and takes any variable named `TOKEN` or `TIMEOUT` if it is given the environment | `from_env`, and a URL with at most `endpoint` and `region`. Secrets in a URL would reach clients and backups through `cluster.toml`. |
| A range beyond the end has an error variant | It is a generic error, on S3 and in a directory | A failed range is followed by a `HEAD`, so that a truncated object counts as damage and not as an outage. |

The first version aborted a task at its deadline. In a hung file system that leaves the blocking closure queued with its 16 MiB buffer,
once per retry: 11 GB a day. A call on a directory now keeps one of 64 permits until it really ends.

## Readers of a hung archive

With the S3 server under SIGSTOP, eight clients that read archived records held all eight query threads, for 10 s per attempt, and a read
of 200 MiB of local records on that replica timed out after 60 s. A circuit breaker would let one damaged object, whose reader retries for ever,
lock out the readers of all intact ones. Instead, 8 of 12 threads may wait for peers or the archive, and a further read that needs them fails
at once. Beside 16 waiting clients, the local read then took 1.8 s. A test with real processes passed without the fix too, only slowly, so
the test is one of the store with an archive that blocks on a barrier.

## Names

A flat prefix needs a listing of the whole history for each deletion, and a retention deletes at every checkpoint. Thirty days at full
load are about 600,000 segments, or 600 pages of a listing. Two levels of prefixes bound a listing to 4,096 names.

## A restored cluster and the old archive

| Option | Verdict |
|---|---|
| Refer to the old cluster's objects | The restore is fast, but a `trim` in either cluster, or the removal of the old one, destroys the other's history. |
| Refer to the backup's objects | The same with `prune`. |
| Copy below the new cluster's id | Chosen. A restore takes as long as a copy of the history. |

## Excluding a second writer of backups

`prune` deletes what the catalog does not list, which includes what a running `create` has just written. `flock` does not exist in a bucket.
A lock object without expiry needs an operator after each killed backup, and an expiry by timestamps trusts two clocks. The lease is
instead taken over by whoever has watched it stay unchanged for 30 s, and its holder renews it with a conditional write immediately before
each deletion and each write of the catalog. What remains is a process that is paused for 30 s between that renewal and its next request.

## The order of a backup

Chunks, then history, then log. The next checkpoint frees chunks within seconds, while segments stay until they are deleted. A first backup
copies history for hours and then finds its log trimmed; the second attempt has only those hours to copy. The log is not copied first,
because a retention deletes the oldest segments at every checkpoint, and each attempt would lose them while it copies the log.

## SeaweedFS in tests

The first script gave each run its own loopback address with the default ports. The server also listens on 127.0.0.1, and on Unix sockets
in `/tmp` that are named by port, so two runs would have shared parts. Each run now draws eight free ports. Tests reach the one server
through a relay of their own, which lets them run in parallel with separate outages and count uploaded bytes.
