# Test tooling outside the product, and one of each tool

**Problem.** The `fernhollow` package held the library and the binary, and the binary has `bench` and `demo`. So each
ledger client and the Python wheel compiled the harness, `plotters`, `clap`, `hyper` and `mimalloc`; `cargo tree` showed
that. `vsrlog::testing` and `MemoryDisk` were always compiled. Beside that, each new checker had brought its own tools.

## Features

| Option | For | Against |
|---|---|---|
| A new package for the client | The default is lean. | Every documented path and the install command change. |
| A new package for the binary | The same. | `cargo run -p fernhollow -- demo` and `cargo install --path crates/fernhollow` break. |
| **Default features** | Nothing breaks. | A client must write `default-features = false`. |

`testing` is a default feature of `vsrlog` for the same reason: the programs of the guide start a `TestCluster` in `main`.
Off by default, it would have broken each of them to save `tempfile` and 700 lines. `memory-disk` is in no user's page, and is off.

`cloud`, `redb` and `simulator` are off in `vsrlog`, because each compiles code that most programs never call. By `cargo tree -p vsrlog -e normal,build`,
the default has 181 crates, to which they add 41, 1 and 37. `vsrlog-cli` turns `cloud` on, because an operator chooses the location at run time.

A workspace build unifies features, so it cannot show that a client builds without them. `scripts/check-features.sh`
checks each package alone. Its first run found two methods and an import that only `testing` uses.

A ledger client of one line, built from nothing in the dev profile with 4 jobs, three times alternately on a busy machine:

| | `a1dde4d` | `70fbda6`, without default features |
|---|---|---|
| Crates, with build dependencies | 179 | 124 |
| Wall time, s | 71, 85, 78 | 63, 66, 60 |
| Processor time, s | 265, 289, 285 | 217, 221, 209 |
| `target/`, MiB | 2,176 | 1,614 |

That is 23% less processor time for 31% fewer crates. The archive then added `object_store` and `url` to `vsrlog`, which
brought the client back to 169 crates. They are product code, but a client does not use them; a feature for the
replica's side of `vsrlog` would remove them.

## One of each

| Tool | Before | Now | What stays apart |
|---|---|---|---|
| Emulator | The harness's, and 195 lines of relay in the transport's tests | The harness's, which can also run on threads of the caller | 90 lines that translate the tests' conditions to rules |
| Launcher | The harness's, the audit's and the comparison's | `ReplicaProcesses` | Nothing |
| Fault injector | The scenarios' table of effects, and the audit's stop counts, signals, rules and directory code | `injector` | When to inject: by a file, or at random. Two ways to choose blocks to damage: the used ones, or by file size without knowing the format |
| Load | Three ways to draw arrival times and batch sizes | `Schedule` | The three senders |

The senders were not merged. The scenarios' one generates batches ahead and sleeps on a `timerfd`, so that it disturbs no
latency. The audit's times out, closes sessions and cancels on purpose. The comparison's spins on five client libraries,
and also has a closed loop. One sender would be those three behind switches. The audit also keeps its own transfers and
its reference ledger, since a mistake that both checkers shared would be invisible.

The consolidation removed 776 lines and added 567, of which about 50 are new tests and docs. Before it, the shared tools gained
egress limits, an MTU per link and movable replicas, which the new scenarios need too. The Rust lines of the harness, the
audit, the comparison and the relay went from 17,896 to 18,212 with both steps, so the gain is that a fix is made once,
and not size.

Two behaviors of the audit changed. A pause now outlasts a restart of its replica, and the bursts of a writer are
consecutive Poisson arrivals instead of having uniform intervals, at the same mean rate and sizes. The transport's
bottleneck now counts 28 header bytes per packet.
