# A reserve ended when its successor was displaced in turn

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestASuccessorInReserveLagsWithItsChain` in `internal/recoverer`
- **Cost:** While a replica lags, more of the layers that a rule or `prune` has deleted stay in the bucket.
- **Found by:** The tester of [the fix that introduced such reserves](a-forced-start-lost-what-a-lost-snapshot-had-superseded.md).

## How it showed

On five nodes, one dies. Checkpoint A is on every replica. B and then C are forks of a template on a shard that now lags, and `prune --keep-last 1` runs after each.
The lagging shard is then forced to start from the node that was dead. B and C are lost with their template, as they must be, but A did not come back, so the sandbox had no checkpoint.

## What caused it

A's reserve waits until every replica has B and its chain. B's shard found the chain from B's row, and so found none once B was deleted, or while it was being deleted. It then answered only for its own replicas.

## How it was fixed

The shard takes the chain from B's reserve if B has one. So A's reserve lasts until either B or the snapshot that has displaced it is safe. A recovery already brought back B in one round, and A in the next.
The test and the tester's script failed without the fix, and pass with it.
