# The Go test could run an earlier client library

`test_go` failed once with release binaries, and its output was lost. It then passed 40 times with release servers, and its test program passed against 167 further pairs of clusters.

`go run` caches the linked executable, and the key of that cache omits the content of `libvsrlog_c.a`. With Go 1.26, a second `go run` succeeded after the library had been deleted, while
`go build` failed to link. So with a cache that outlives a build, as in CI, the example and the benchmark ran the library of an earlier commit.

The failure came 41 minutes after `72fca1b5` had changed the handshake, and a client from before that commit cannot connect to a later server. That is the likely cause, but it is not proven.
The test now builds both programs.
