# Seed 9010461: a transfer never fetched the mirror of a lost node

- **Found by:** The simulator.
- **Symptom:** The only voter had lost a block of the history. Four lagging standbys asked for that block for ever, and never finished their transfers.
- **Cause:** A regression of `bf0d5396`, which is in no release. The block had a node of the list of segments, and a reader asks for a node's mirror only if the original is lost. That commit made
  `is_lost` require every member's confirmation. A transfer's fetches confirm nothing, and no fetch does while a member is silent.
- **Fix:** A presumed loss suffices again to ask for the mirror. If both copies are presumed lost, the reader asks for the original until its loss is confirmed, so a client is still told only of confirmed losses.
- **Test:** `transfer_reads_the_copy_of_a_node_whose_loss_is_not_confirmed`. Its first versions passed without the fix, because with one standby the transfer looked up no node.
- **Cost:** None known.
