# A process restart costs no vote

**Problem.** A restarted replica may have an old disk, so its vote enlarged the quorum. With three replicas and one down, restarting another
stopped the cluster until an operator passed `--trust-disk`. With a zone down, a crash of the primary's process did the same for six.

## What proves that a disk is current

| Option | Verdict |
|---|---|
| Trust every disk, as Raft does | One restored snapshot can erase a commit. |
| A marker of the kernel's boot in the data directory | It is rolled back with the disk. |
| The latest promise in a file on tmpfs, and trust a disk that matches | The obvious design, and not safe. The replica can run on another machine, or without the file, and return to its old disk. The old disk and the old record match, and no local evidence differs. The model finds it with two restarts (`--without witnesses`). |
| The same, with records that expire | Safety would depend on a clock, and a process that was down for long would cost a vote again. |
| Peers remember the last boot id that they helped | A delayed probe of an older boot overwrites a newer one. Ordering boots needs a second round of recovery. |
| **The record, and a token from each peer that the peer revokes** | Chosen. A delayed message only revokes, which is safe and heals with the next heartbeat. |

The tokens make every lost, unwritable or stale record safe, so the host needs no special cases: any failure to open the file is a warning.
They travel in heartbeats, and the proof ends in a standing, so votes are counted as before.

The record holds protocol positions, not a position in the files. A clone that has been started a few times has a higher generation than its
original, and none of its promises.

## Wrong guesses

Each became a rule that the model check can remove.

- *A witness's own record is harmless.* If a whole cluster fails over to other machines and back, the old records confirm each other, and only one disk needs to be
  old. So the superblock names the one record that may match it, and a replica that is verified without a proof replaces all of its tokens.
- *Revoking at the confirmation suffices.* A voter can confirm, return to its old record before the others have revoked its tokens, and so undo its own revocations. Refusing witnesses
  that are in a later view change would close that too, but a view change that stalls would then block the proof for good. A second round costs one round trip, and only when two voters lack a proof.
- *The second round can use only the voters of the first.* Every further vote then restarted the confirmation. It now asks all, and counts those that confirmed both.
- *An acknowledgement is a promise for ever.* The simulator's checker assumed so, and failed on entries that a later view had dropped.

Probes revoke tokens, so a replica with a matching record holds them back for one timeout. Otherwise its own recovery would destroy its proof.

## The file

`pwrite` would be a system call per acknowledgement. A mapped file costs a copy and a checksum of 280 bytes. It has two slots and an index, because a process can be killed in the middle of
a copy, and a torn record would cost the vote under load, when it matters. A damaged slot yields no record instead of the older one.

`$RUNTIME_DIRECTORY` is not the default, since systemd deletes it at each restart unless told otherwise. The cleanup first locked each file before looking at it, which could keep a starting
replica from its own. It now locks only files that look obsolete.

## Results

| Scenario, 4 million accounts, on a busy machine | Longest gap | Limit |
|---|--:|--:|
| `restart_during_zone_loss` | 1,479 ms, of which 500 ms are the downtime | 4,000 ms |
| `zone_after_zone` | 134 ms | 200 ms |
| `zone_then_primary`, shortened to 70 s | 89 ms | 200 ms |

With 40 million accounts and 21 to 32 of the 32 cores busy, `restart_during_zone_loss` had 3,839 ms. `zone_after_zone` had 369 ms in one run, which
misses its limit, and 75 ms in the next. I did not find the cause of the miss. All of these runs had their data in memory, so syncs were free.

## What remains

- A peer that has rebooted since the replica last ran is no witness. Passing tokens on during recovery would change that.
- The proof spans one change of the membership, because a replica knows only two sets of voters.
- A boot with `--trust-disk` is verified by V - 1 peers, which for an odd n need not include one of the proof's.

## A test that hung

`rollback_tolerance_of_one_configuration_file` waits for a replica that needs six votes. It stops the replicas in turn, and if the first is down for 10 s while the others run, it is demoted.
The replicas then need five votes of five, for ever. A sleep of 11 s after the first stop reproduces that. Under seven busy loops per core a stop took only 0.8 s, so this is the one way
that I found, not an observation of the original hang. The test now turns demotion off.
