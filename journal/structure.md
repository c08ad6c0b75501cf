# Structure, public surface and vocabulary

A review of `da86d9a9` found that one `Replica` object owns everything, that `StateMachine` and the crate's root
are too wide, and that many identifiers are metaphors. About 36 fixed bugs had come from an earlier fix.

**The names and the directories have improved. The coupling has not: every other count has grown with the new
features.**

| | `da86d9a9` | 0.2.0 | Goal |
|---|---|---|---|
| Fields of `Replica` | 55 | 63 | Divided among owners |
| Methods of `Replica` | 499 | 570 | |
| Files with an `impl Replica` | 48 | 58 | |
| Assertions in `replica/`, without tests | 9 | 12 | Invariants after each step |
| Fields of a heartbeat | 64 | 67 | A section for each owner |
| Methods of `StateMachine` (required) | 24 (5) | 31 (5) | 5, and optional interfaces |
| Root exports of `vsrlog` | 117 | 93 | 50 |
| Configuration keys | 64 | 72 | 30 |

Both columns were counted by one script, mostly from syntax trees. Root exports are the names in `pub use`,
including those of `vsrlog-client`, without modules and two hidden names. Each count of keys omits one key that is
accepted and ignored.

## Done

- **`replica/` has eight directories,** one for each part of the protocol.
- **41 root exports moved into seven modules,** after the new features had raised their number to 134. No example
  in the manual imported them. They stay public, because public signatures or the ledger use them.
- **`network.udp_payload_bytes` and `--allow-zone-majority` are deleted.** A backup with that key still restores.
  New requests with the second format's suffix were already refused.
- **About 1,400 bindings named `it` have the name of their noun,** and these terms are replaced:

| Old | New |
|---|---|
| standing | recovery state |
| lane | traffic class, or history worker |
| anchor | sync point |
| piece | block range (history), log range (backup), part (value) |
| holdings | segment inventory |
| holder | source replica, or recipient |
| answer, for a protocol message | response |
| notice, greeting | notification, hello |
| survivors, for variables | source directories |
| electorate, tally, survey | voting set, report set, probe round |
| milestone, guest, heal | fault trigger, application instance, restore or recover |
| figures, draw, judge, room | metrics, sample, evaluate, capacity |

A script inserted `drop(&it)` into each closure, so that the lint `dropping_references` printed its type. The type
gave four names in five, and the rest were chosen from the receiver. The script refused any name that already
occurred in the closure, where it could have shadowed a captured variable. It regenerated each planted bug by
renaming the file with and without the patch.

Seeds 0 to 1,999 printed the same output before and after the rename: 1,999 equal digests, and the same failure of
seed 288 (`bugs/seed-288-stale-eviction-candidate.md`). Digests do not cover the runtime, the transport or the
ledger.

Two proposed names failed. `EntryRange` already named another type, and `synced_position` would have had a field
`position`.

## Not done

- **`ConsensusState` and `assert_invariants` do not exist.** The directories still add methods to `Replica`, and
  share one heartbeat.
- **`StateMachine` is not divided.** A wrapper that forgets a method with a default still compiles.
- **`poller.rs` still retries long polls,** outside the simulator. The review took it for a duplicate of the core's
  `client/queries.rs`, but the core only retries a poll at one replica. The poller chooses replicas, keeps
  concurrent attempts, and combines their `Trimmed` errors. Merging them means rewriting about 630 lines with an
  explicit clock, inside the client that also carries requests, which was too risky shortly before a release.
- **Other code for old programs stays.** Replay needs `LegacyDelete`, so refusing it from live clients adds code.
  Merging the branches for formats 4 and 5 changes how entries apply, and saves two constants. The order of writes
  in `catalog_copies.rs` costs only a comment and a test. Deleting `prune_backups`, the `_with_archive` functions
  or the `delete_history` wrappers would break programs, and gain their users nothing. `assume_required_op` protects
  a backup that names no state machine, and the `Box::leak` keeps `ApplyContext` copyable.
- **Public and stored names keep the old terms:** `vsrlog::Standing`, which is the core's `RecoveryState`, the
  status field `standing`, `Survivors`, `Refusal`, `Answer` and `history/holdings`.
- **"History" still has four meanings:** viewstamps, stored segments, the ledger's id cache and a test's recording.
  Methods such as `Cluster::start` and `Message::encode` still lack a noun. "Answer" remains in many comments and
  some identifiers, as do "complaint" and "verdict".
