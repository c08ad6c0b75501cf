# A slow restart after a shutdown

`measure_store restart` sometimes took 1.3 s after SIGTERM, and otherwise 0.3 s. The size of the store was not the cause: 140 MB showed it too.
The dial timeout of 1 s was a wrong guess.

The measurement stops the replicas about one second after their previous start. In the logs of the slow runs:

1. One replica has joined after its peers executed new requests. It compares its replay at an extra checkpoint, and is not ready until then.
2. SIGTERM arrives first. That replica exits at once, and its peers save the final checkpoint.
3. At the next start it replays to the extra checkpoint, whose digest no restarted peer has. It therefore fetches the whole state.
4. If it is also the new primary, it yields only after 1 s.

The extra checkpoint in steps 1 and 3 is inferred from `replay_check.rs`, because the log does not name the reason for a transfer.

| Before each SIGTERM, with 100 to 320 MB | Restarts | Slowest | State transfers |
|---|---|---|---|
| No wait | 24 | 1.37 s | Repeatedly, from the first replica that fell behind |
| `status --wait-s 30` | 24 | 0.54 s | None |

Readiness does not rule it out. With 500 to 720 MB and the same wait, 1 of 24 restarts took 1.33 s, with a transfer, and the others at most 0.39 s.
That replica, the first to get the signal, had also exited before the final `Checkpoint` entry. The reason for that exit is unknown.

Nothing was changed. Either the peers would have to delay their shutdown until every replica has the final checkpoint, or that replica would have to skip
checkpoints that it cannot compare. Both change the protocol, and neither was built.
