# A node that was resumed from its memory lost an open volume's layers

- **Status:** partly fixed
- **Tests:** `TestANodeThatIsResumedFromItsMemoryVouchesForNoCommit` in `internal/engine/raft`, and for what is left `TestAResumedNodeWhoseClockShowsNoGapVouchesForNoCommit`, marked as expected to fail
- **Cost:** A node whose monotonic clock stands still for a second, as in a paused VM, passes the start gate again. If a majority does, deletion waits for a roll call.
- **Found by:** A model that checked clients' records against the promises.

## How it showed

One node was cut off while an agent opened a volume. A second then died, and the third's VM was reverted to a snapshot of its memory. After `rm --now`, the volume's layer was deleted, and its read gave `EIO`.

## What caused it

Only a start took a replica through the gate. The reverted node voted with the one that lagged, so an early pin was lost with no cold start, and no doubt began.

## How it was fixed

A machine's monotonic clock goes back with its memory. Each round trip of gossip gives a node an upper bound on how far another's uptime is ahead of its own, and that bound goes back too.
Every call between engines, both ends of each Raft connection and every report state an uptime. One that passes the bound by a second voids the node's passes, before it reads or sends a message on that connection.
Delay can only hide a lapse, and a stopped process has none, since its clock runs on.

A first version found each lapse twice, because a long poll from before it brought back the old bound.

These were considered, and not built:

- **A roll call after every failover** needs no clock. But one dead agent would then stop deletion after any change of leader.
- **A peer that remembers a later number of this run** sees nothing if it was cut off before the snapshot, and it is the peer that lags.
- **The store's time** comes once a second, so an election can be over first.

## What is left

Nothing is noticed in these cases, so the guarantees still assume that they do not happen:

- The hypervisor moves the guest's monotonic clock forward, or the node loses less than a second, plus 0.2% of the time since the two last spoke.
- Every node that it reaches has restarted since the snapshot, or [had not been heard of](a-revert-was-missed-against-a-cut-off-node.md) by then.
- A connection outlives the revert. That needs a peer that sent nothing on it meanwhile, and a revert within the link's timeouts of 2 and 5 s.

The test sets back only the clock, since reverting memory takes a VM. The marked test gives the leader the acknowledgement that the reverted node has forgotten, and then stops the leader. The commit is lost with no cold start. No model has a lapse of its own; the gate's models cover the restart to which it leads.
