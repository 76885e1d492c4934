# `node may-stop` allows a stop that takes the majority

- **Bugs:** may-stop-counts-founders, may-stop-beside-silent-nodes, may-stop-beside-a-hung-disk
- **Status:** fixed
- **Tests:** `TestMayStopCountsTheVotersOfAClusterThatHasGrown` in `test`, `TestMayStopGoesOnRefusingWhenAnotherNodeStalls` in `test`, `TestAReplicaWhoseLogHangsIsNotReady` in `internal/engine/raft`
- **Cost:** When a whole cluster is turned off node by node, the packaged service also waits its minute on the last ones. `status` complains while one write to the disk has taken over 0.5 s.
- **Found by:** A model that tested cb26539d, and one that read the code.

## How it showed

It said yes with a bare majority left, in three cases. The cluster had grown from one founder. A second node stalled beside a dead one. Or another node's disk had hung for less than 10 s.

## What caused it

The command guessed the majority from the number of founders. It refused only if the ready replicas were exactly that many, and the node's own was among them.
A replica stayed ready until it counted as hung, which is slow on purpose, since it is then replaced.

## How it was fixed

`GetStatus` lists each shard's voters, as the engine has them. A voter may stop only if the other voters that have answered, and are ready, are a majority.
`copies` now grows with the nodes in service. A replica is not ready once a write has taken as long as keeps it from standing for election.

A first attempt only changed "exactly" to "at most", and failed on a real cluster. A node that has lost its leader is not ready itself, so it did not seem to be needed.

A shard that is meant to have fewer than three replicas outlasts no stop, so the answer there is still yes. A disk is known to hang only once something is written to it.

A model that tested this fix found the first case again during the upgrade, because a node of cb26539d lists no voters and still counts the founders. With no list, every node that has a replica or is silent now counts as a voter.
`TestWithoutAListOfVotersEachSilentNodeMayBeOne` in `internal/cli` shows that. Such a node's answer can therefore cause a refusal although the silent node has no vote.
