# deploy-10: large requests time out if a driver drops offloaded batches

**Cause.** quinn-udp stops using segmentation offload only after a send error, and such a driver reports none. The MTU
search did not react either, because its probes are single packets, which arrive.

**Options.** Only the last one was built.

1. A setting that turns offload off. An operator would first have to find the cause.
2. Turning offload off above a loss rate. Links with 30% loss would lose it too, where they need it most.
3. The paired probes of the MTU search, with a batch against a single packet. Other loss affects both alike. The state
   belongs to the path, because one tunnel should not slow a replica's other peers. Handshakes have no path yet, and
   use single packets.

**Limit.** The probe has two segments, so a driver that drops only longer batches is not detected.

**Test.** `large_messages_arrive_in_both_directions_while_batches_are_dropped`.
