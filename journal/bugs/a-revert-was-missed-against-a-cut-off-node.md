# A revert was missed against a node that had been cut off

- **Status:** fixed
- **Tests:** `TestALapseIsFoundAgainstANodeThatWasCutOffDuringAnEarlierOne` and `TestALapseIsFoundAgainstANodeThatOnlyOthersHadReached` in `internal/engine/raft/cluster/gossip`
- **Cost:** A roster has an uptime for each live node. One long pause of a VM may count as several lapses.
- **Found by:** A model that tested [the fix for reverted memory](a-node-was-resumed-from-its-memory.md).

## How it showed

One of five voters ran in a VM, and was cut off from two others. It was paused for 2 s, and then its memory was saved.
Later an agent opened a volume, the two nodes that had the pin died, and the VM was reverted. It voted with the two that lagged. After `rm --now` the volume's layer was deleted, and its read gave `EIO`.

With three voters the revert was missed too, but nothing was lost in three runs. The node could not pass the gate while it was cut off from one of the others.
The same happened in one run with five voters and a restart in place of the pause.

## What caused it

A node finds a lapse by comparing clocks, and it had no comparison with the nodes that were cut off. Those are just the ones that lag.
The pause was a lapse, which erased all comparisons so that it would count once. A restart began with none.

## How it was fixed

A lapse moves each comparison by the time that was lost, and erases none. A late message shows less than was lost, so the rest may count as another lapse. That only repeats the gate.

Each roster also says how far the clocks of the sender's live nodes can be. A node takes that for a run that it has not reached itself.
If the sender has lost time and not yet noticed, the receiver may pass the gate once without need.
