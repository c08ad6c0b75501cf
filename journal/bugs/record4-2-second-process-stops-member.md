# record4-2: a removed replica stops the member that has its id (open)

- **Found by:** an independent tester (a model).
- **Symptom:** an id was reused, and its former process started while the new member restarted. The member exited as a duplicate. No data was lost.
- **Cause:** of two processes with one id, the transport keeps the one that is connected, without regard to the member's address.
- **Fix:** the members now [refuse a removed replica's key](L6-removed-key-keeps-authority.md), which ends the case that was found. A second process with the member's own key still
  stops it, and that is what the reproduction starts. Behind a NAT or a proxy, the address of a connection does not identify the member.
- **Rejected, by reasoning:** Each hello could name the sender's configured address, and a peer could prefer the process at the address that it has for that id. A member whose
  membership stores an address needs no such rule, because a process at another address stops by itself. For the others, the peers have only their own files. While those differ, as
  after a move, each process would be refused by some peer, and both would stop. Today the first one always continues.
- **Test:** `reproductions/run.py record4-2` is expected to fail.
