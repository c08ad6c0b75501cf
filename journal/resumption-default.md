# The restart record is off by default

A million seeds at commit `190fa81` had 53 failures. In five, a replica was resumed with less than it had promised: 105609, 421087, 508570, 631897 and 999476. The three
that I opened have rolled-back or relocated disks, or a long series of crashes and partitions. Their causes are not known, and 20,000 seeds had shown none. A review also found that a snapshot of a machine with its memory passes the proof.

Both weaken the guarantee against a rolled-back disk, which outranks the availability that resumption buys. So `storage.uses_restart_record` is off, and a restart costs a vote as before.
The simulator still runs with records, so those seeds still fail. The default can change once they pass.

A count of resumptions in the record, which peers remember, closes the case of the snapshot for an even number of votes. It passed 10,000 seeds on an earlier commit and is not merged.
