# datapath-4: clients of one connector stay on unreachable replicas

**Found by** an independent tester (a model). Of 2,000 clients, one per 3 s moved to the only reachable replica.

**Cause.** Only a survey dialed a third replica, and its result was not shared.

**Fix.** The topology records which replicas have answered a probe in the last 3 s. A client that may not survey, and is connected to none of them, dials one.

**Test.** `clients_move_to_the_only_replica_that_answers_the_probe_round_of_another`.

**Cost.** That connection stays for up to two minutes.
