# From 6 to 48 nodes

**Question.** One machine has 32 cores and one disk, so it cannot show whether a deployment's capacity grows with its machines. With two cores and a disk for each node,
and 16 ledgers of uneven popularity for each node, do 48 nodes sustain 6.4 times the verified throughput of 6? What is the limit if not, and does the large deployment
keep its rate while it loses a zone and gains a node?
