# A node that was resumed from its memory lost an open volume's layers

- **Status:** partly fixed
- **Tests:** `TestANodeThatIsResumedFromItsMemoryVouchesForNoCommit` and `TestAResumedNodeWhoseClockWasMovedForwardVouchesForNoCommit` in `internal/engine/raft`, and for what is left `TestAResumedNodeWhoseClockShowsNoGapVouchesForNoCommit`, marked as expected to fail
- **Cost:** A node whose monotonic clock stands still for a second, as in a paused VM, or whose process does for a minute, passes the start gate again. If a majority does, deletion waits for a roll call, and under `wait_for_store = "never"` for an operator. Under that setting a tester also stopped one node for 66 s while another of three was dead, and no shard served afterwards, as after a restart. They had served before this fix. It stays, since the bug is a loss. Each Raft message takes one more reading of the clock.
- **Found by:** A model that checked clients' records against the promises.

## How it showed

One node was cut off while an agent opened a volume. A second then died, and the third's VM was reverted to a snapshot of its memory. After `rm --now`, the volume's layer was deleted, and its read gave `EIO`.

## What caused it

Only a start took a replica through the gate. The reverted node voted with the one that lagged, so an early pin was lost with no cold start, and no doubt began.

## How it was fixed

A machine's monotonic clock goes back with its memory. Each round trip of gossip gives a node an upper bound on how far another's uptime is ahead of its own, and that bound goes back too.
Every call between engines, both ends of each Raft connection and every report state an uptime. One that passes the bound by a second voids the node's passes, before it reads or sends a message on that connection.
Delay can only hide a lapse, and a stopped process shows none in this way, since its clock runs on.

A first version found each lapse twice, because a long poll from before it brought back the old bound.

These were considered, and not built:

- **A roll call after every failover** needs no clock. But one dead agent would then stop deletion after any change of leader.
- **A peer that remembers a later number of this run** sees nothing if it was cut off before the snapshot, and it is the peer that lags.
- **The store's time** comes once a second, so an election can be over first.

## A clock that is moved forward

If the hypervisor moves the clock forward, no other clock seems to leap. But the node's own does: it has not run since the snapshot. So a pause of over a minute now counts as a lapse too (`gossip/pause.go`).
Each reader of the count looks at the clock itself, because a vote could come before any timer has fired.

A stopped or starved process sees the same leap, and the limit decides which of those pass the gate. [Processes have stood still for 8.7 s](../replaced-tests.md#two-tests-of-kept-logs-on-an-overloaded-machine) on a busy machine,
and a limit of seconds would turn such an overload into cold starts. No shorter limit was run.

Real nodes were stopped with `SIGSTOP` for 64 s, once each, while a ticket holder had a pin. Each stopped node logged one lapse, the pin stayed, and `fsck` was clean. No VM was reverted.

| Stopped | Served again after | Deleted again after |
|---|--:|--:|
| One of three | 0.03 s | 0.2 s |
| Two of three, all three, or a single node | 3.3 to 3.6 s | 5.3 to 7.0 s |

## What is left

Nothing is noticed in these cases, so the guarantees still assume that they do not happen:

- The node's clock is moved forward by less than a minute, and then lacks less than a second, plus 0.2% of the time since the two last spoke.
- It is moved by less than a minute or not at all, and every node that it reaches has restarted since the snapshot, or [had not been heard of](a-revert-was-missed-against-a-cut-off-node.md) by then.
- A connection outlives the revert, and the clock has not leapt. That needs a peer that sent nothing on it meanwhile, and a revert within the link's timeouts of 2 and 5 s.

The test sets back only the clock, since reverting memory takes a VM. The marked test gives the leader the acknowledgement that the reverted node has forgotten, and then stops the leader. The commit is lost with no cold start. No model has a lapse of its own; the gate's models cover the restart to which it leads.

## Why the nodes cannot close the rest

Take voters A, B and C, with C cut off, and two runs. In the first, A and B commit a pin, and A answers early. A then dies, and B is resumed from just before the pin, with its clock moved forward.
In the second there is no pin. B is only stopped for as long, and A dies. B, C and the bucket have the same bytes and clocks in both, and the second is an ordinary failover. Only the pin's holder knows the difference.

So a whole fix must call the roll after every failover, or answer nothing early. The first is a change of protocol, since a roll call and its receipts go by groups, and one dead agent would stop deletion after any change of leader.
The second is `wait_for_store = "always"`, whose pins [miss their 50 ms](../the-cost-of-closing-the-losses.md). A VM's generation ID would help only where the hypervisor offers one, and was not tried.
