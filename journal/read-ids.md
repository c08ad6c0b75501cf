# Read ids of a memory image that runs twice

**Problem.** In seeds 31498 and 37733 at `77f722e`, a client got the answer to another read. In both, one client slot became
a clone of the same idle client twice. Read ids were a counter with a random start, so both runs used the same ids. In one seed a
late `ReadReply` of the first run reached the second, and in the other a late `Read` of the first run was answered to it.

**First guess, wrong: only the model can do this.** The simulator addresses packets by client and not by connection, while a real answer
returns on the QUIC connection of its read. Connection ids are not reused within a boot, reads are not relayed, and the executor merges
only reads with the same connection and id, so none of those is the cause. But a memory image includes the connection's keys
and offsets. A test program copied a connected single-threaded client with the raw `fork` system call, which runs no `atfork` handler, as when
a virtual machine's snapshot is restored within the idle timeout. The first copy asked for account 1 and exited. The second asked
for account 2, and got account 1 in 3 runs of 3. The simulator stayed as it was.

| Option | Verdict |
|---|---|
| The answer names the query's checksum, like a `Reply` | An identical query still gets the first run's answer, which may precede a write that completed before the second call. |
| A new random start for each connection | The copies share a connection. |
| A new random start whenever no read is in flight | An image of a busy client still repeats ids. |
| Each query draws 63 bits from the operating system | Chosen. No message changes, and it covers status queries, polls and operator commands too. |

It costs one `getrandom` for each query, 0.37 to 0.46 µs beside a read of 65 to 130 µs on a loaded machine, and one map entry. Requests
draw nothing. The program then got account 2 in 3 runs of 3. A read that is in flight in the image is the same read in both copies, so any
answer to it is right. The kernel must reseed its generator after a restore, which Linux does when the hypervisor reports a new VM generation id.
The two seeds take other schedules with the fix, so the evidence is that program and the script
`second_run_of_a_memory_image_takes_no_answer_to_a_read_of_the_first`, which fails with a counter.
