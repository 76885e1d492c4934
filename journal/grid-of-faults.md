# The grid of faults on one machine

## The problem

Faults of disks, networks and CPUs had been tried only on lent clusters, by hand. A script measured kills and restarts on one machine.
`make grid` replaces that script, and adds the slow faults. [docs/evidence/workload.md](../lab/bench/README.md#the-grid-of-faults) says how to use it.

## Choices

- **Packets, and not streams.** The torture run's proxy can delay bytes, but it cannot lose a packet, so TCP's own recovery is never tried. Not every
  kernel has netem. So each node has a network namespace, and a routing rule sends the victim's packets through a TUN device while its fault lasts.
  No other packet leaves the kernel.
- **A file system for each node.** A throttled process on a shared ext4 can hold up the journal for all. I did not measure that, but avoided it.
- **The CPU limit is a share of what the node was using**, so that it bites at any rate and on any machine.
- **One run for all faults.** A new cluster for each would hide what one fault leaves behind for the next, such as probation.

## What went wrong

**The first network faults were not what they said.** The UDP probe showed the right round trip, but at 1% loss the victim could not reach the store for
20 s, and there were 232 misses. The kernel's early demultiplexing drops a forwarded packet that belongs to a local TCP socket, so the victim was
cut off from the clients and the stores. The grid now turns that off, and checks at its start that an HTTP request is answered and delayed both ways.
That run, of an earlier commit, also missed the goals of `cpu-mild` (66 ms) and `rolling` (150 ms). The bug did not touch those faults, though `cpu-mild` came right after one that it did.

**A pin was counted for the wrong fault.** One that arrived just before a kill was charged to the rolling restart that had ended long before, which
then showed 252 ms instead of 38. The rows now begin and end a second earlier. The saved table was corrected from the same run's series.

**Raft terms do not count leaders.** A restart can raise a term by millions. The grid counts the leaders that it sees.

**The first end-to-end test of a delayed node failed** at a load average of over 600. Synced writes took 500 ms on all three nodes, so 200 ms more
did not set one apart. Its callers also waited for their answers, so the shards fell to the load that counts as idle. The test that replaced it has
the same delay and the same assertions, keeps its files in memory, and sends pins at a fixed rate. The second cause is a real limit: a slow
node is forgotten when its callers slow down with it, and its delay then fell from 304 to 6 ms.

## Results

[One run](runs/results/grid.tsv) of cf6b062, while other work kept the load average of the 32 cores between 50 and 480. There was no miss and no violation.
All eight slow faults met their goal, with a worst p99 of 35 ms from 5 s. From 1 s, only the two kinds of loss and `cpu-mild` stayed under 50 ms.
`frozen` missed its goal (627 ms), and has not been profiled. With no fault at all the p99 was just under 50 ms, so repeat it on a quiet machine.

As a control, 8dea747 ran at a load average of about 45. Its p99 from 5 s was 230 ms for `disk-mild`, 401 ms for `cpu-severe` and, on three nodes,
85 ms for `delay-mild`. It met the goals of `disk-severe` (18 ms) and `cpu-mild` (44 ms). It was not tried with `delay-severe` or with loss.
