# A former sole voter committed alone while its peers were paused

- **Found by:** An independent tester (a model), from the open end of [an earlier bug](protocol-1-former-sole-voter-commits-alone.md).
- **Symptom:** A cluster grew from one voter. That replica started from an earlier copy of its directory and configuration while its peers were paused for 5 s. It acknowledged a record, which was lost.
- **Cause:** Its only protection was a wait of 2 s. It ignored the restart record, which showed a later epoch. That record is bound to one directory, so a restored one did not even find it.
- **Fix:** The record names the voters. A start reads every record of its replica on the machine. If one has a later epoch and a voter that the directory lacks, one or two voters wait until they
  have learned of that epoch, or until `--trust-disk`. The record keeps that epoch across further starts.
- **Tests:** `directory_from_before_the_cluster_grew_waits_on_the_same_machine_until_it_is_trusted`, and the reproduction `caveats-10`, whose machine does not reboot.
- **Cost:** A start lists `storage.runtime_directory` once more.

## Which triggers can be told apart

A replica decides from its directory, its configuration, the machine's restart records, and the messages that arrive.

| Trigger | What differs from a start that must serve | State |
|---|---|---|
| A peer reaches it within 2 s | A message | Fixed earlier |
| Its configuration names another replica | The file | Fixed earlier |
| The directory is restored, and the machine has not rebooted since the cluster grew | The restart record | Fixed here, whether the peers are paused, down, cut off or misled by DNS, and also if the id was reused |
| The same, but release 0.2.0 wrote the record | Its epoch is later than the directory's, and it names no voters | Fixed: any other replica then counts as a possible voter. The test is `later_epoch_without_recorded_voters_may_have_added_one` |
| The disk or the machine is restored from an image, and no peer reaches it | Nothing. Every byte and inode equals that after a power loss at the time of the image | No fix exists while a single replica restarts unattended. The test `directory_and_configuration_from_before_the_cluster_grew_start_no_view` expects the failure |
| The files are restored after a reboot or on another machine, and no peer reaches it | The inodes are new, unlike after a power loss. They are equally new when the current directory is moved to another disk | Open |

The argument for an image takes two runs. In the first, a sole voter loses power at time T and reboots, and it must serve unattended. In the second, its disk is
copied at T, the cluster grows, and the copy boots while no packet of a member arrives. The disk, the configuration, the empty `/dev/shm` and the network are equal in both, and so
is the clock if the first outage lasts as long. The replica therefore does the same in both, and a longer wait only needs a longer partition. The same holds for files that are
copied over the existing ones, and for a directory that had never been started. For the last row, take as the first run a current directory that was moved to another disk at T.
That start is attended, so it could be refused.

Refusing every directory with new inodes would close the last row. It was not built: each move of a single replica would need `--trust-disk`, which teaches the operator to pass it after a restore too,
and a file system whose inode numbers change at a mount would need an operator after each reboot.

The argument holds for two voters as well: in the first run, both lose power at T and must resume unattended, and in the second both copies boot and reach only each other.

Only a witness outside the restored machines can tell the runs apart, and each candidate fails in the first run or in the second:

| Witness | Why not |
|---|---|
| The archive records each growth | A sole voter would have to wait while its archive is down, and most have none. |
| A client presents the latest epoch that it has seen | A new client, or one that was restored with the machine, has seen none. |
| A lease that expires, after which a start needs an operator | A power loss that outlasts the lease needs one too. |
| A second record of the growth on the machine's own disk | An image restores it too, and another machine or a new container lacks it. No directory outside the data directory is both durable and writable for every service user. |
| A growth revokes the first voter's key | The copy and the clients that trust it never hear of the revocation. |

A later epoch alone is not enough for the wait. A new standby or state machine version also starts one, and neither lets the others commit without this replica.
