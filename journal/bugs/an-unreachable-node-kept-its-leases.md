# With PostgreSQL, a node that nobody could reach kept its shards

- **Bugs:** K7
- **Status:** fixed
- **Tests:** `TestANodeThatNobodyCanReachLosesItsLeases` in `test`, `TestOfTwoNodesTheOneThatNobodyCallsLosesItsLeases` in `test`
- **Cost:** With PostgreSQL, each node pings each other twice a second, and there is one more table.
- **Found by:** Our own earlier notes, from which the reviewers of 1d1ce3a listed it.

## How it showed

A node was cut off from its clients and the other nodes, but not from the database. Its shard had answered nobody after 40 s.

## What caused it

A lease showed only that its node reached the database.

## How it was fixed

The nodes ping each other, and record in the database whom they cannot reach. A node that no other live node reaches reports that it is unfit, and so loses its leases. A fault that is common to all nodes makes them all equally unfit, and moves nothing.

Two nodes that cannot reach each other look alike to the database, so at first neither gave way. Now one that has had no call for 10 s is less fit than one that has.

## Limits

If nodes are cut off from each other and all get calls, nothing moves. Each then serves its own shards to the callers that reach it.

## Review
A second engineer read the change for restarted, dead and older observers, and found no fault. If all nodes but one are cut off, that one is reached by nobody either, so it is the same case as with two nodes.
