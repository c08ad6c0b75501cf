# The ledger on six machines

**Question.** On one machine, `peak` is limited by the disk that six replicas share, so that machine cannot show what one replica
can do. With a disk and 8 cores for each replica, does the cluster sustain 5,000,000 transfers/s, does 3,000,000/s have a p99
under 50 ms, and does an erased replica catch up at that rate in one state transfer?
