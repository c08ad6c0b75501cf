# The operator commands

## The HTTP port

One default port, such as 9400, collides as soon as two replicas share a machine, and a base port plus the replica's id collides
between clusters. The UDP port is already unique wherever the replica can start, so the endpoint takes the TCP port with the same
number. If that is taken, the replica warns and runs: a missing metric must not cost a vote.

## Readiness

"Verified" is too early for a rolling restart, because a restarted replica is verified before it has restored its checkpoint.
"Applied equals commit" is never true under load. A replica is ready once it has applied what was committed when it stopped waiting.

## `append`

Several batches in flight would be faster, but after a failure the log could hold a later batch without an earlier one. With one in
flight it always holds a prefix of the input, and the error says how long that is. Batches still grow to 1 MiB under load.

## Input that people write

About 110 variants of `cluster.toml`, the three kinds of PEM file, JSON Lines and plain lines (line ends, byte order marks, UTF-16,
no-break spaces, fences) gave no silent misreading. They showed that an error in the TOML named a line and a column but not the
key, so it now quotes the line with invisible characters escaped. Reading that code showed that `data_directory = ""` or `"~/data"`
started an empty replica in a new directory; both are errors now.
