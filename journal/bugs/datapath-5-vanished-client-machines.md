# datapath-5: vanished client machines block a replica's socket

**Found by** an independent tester (a model). A healthy client got no reply for up to 17 s.

**Cause.** The throttled probes of dead connections outlived the ARP entries, and packets that wait for ARP fill the shared send buffer.

**Fix.** The probes of all client connections to one IP address count together, so the connections end after about 5 s and two probes. The socket is still shared: packets to a machine whose ARP entry has already expired occupy it until then.

**Test.** `throttled_connections_end_together_only_if_their_host_acknowledges_nothing`.

**Cost.** A process with many clients that is paused for that long has to reconnect those that had data in flight, as a single client does.
