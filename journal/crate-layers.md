# The layers of the core

**Problem.** `vsrlog-core` had 52,769 lines with its unit tests, of which the replica was 24,128. It also held the client, the value
encoding, checkpoints, the history, the executor and the embedded store, and nothing kept them from importing each other. Every change
to the protocol rebuilt storage and transport too.

**Choice.** Seven crates, listed in `docs/architecture.md`. A script counted the imports between the top-level modules, and showed five cycles.

| Cycle | How it was cut |
|---|---|
| Messages named `ChunkId`, `CheckpointDescriptor` and the history's summary. | Those types moved to `vsrlog-format`. Three methods about block ranges became the trait `ChunkIdExt`. |
| A checkpoint decoded the executor's whole state to learn its format. | It decodes only that field. |
| `ExternalChunkStore` owned the store's registry of pages. | It keeps weak references to any `ChunkSource`, and the store downcasts them. The backend traits moved down. |
| The value encoding used `Checksum`. | It calls the same hash function directly. |
| Typed calls used the client's `Execution`. | That enum moved to `vsrlog-format`. |

The digests of seeds 1 to 200 were equal before and after the move.

**Cost.** Twenty crate-private members of user-visible types had to become `#[doc(hidden)] pub`. One crate for checkpoints, the executor and
the store would have avoided most of them, but would have kept three of the cycles.

## Not done

- **The ledger's client is still in `fernhollow`.** Its import of release 0.1.0's log runs a whole `Ledger` in the client's process, and
  `delete_history` calls that import. A client crate would have to depend on the state machine, or lose that behavior. It needs three crates
  (records and wire, state machine, client), or that replay as an argument of the two calls.
- Checkpoints and the history are one crate, because a manifest names the history's root, and the history is a chunk store.
