# With PostgreSQL, a node that was cut off said that it was ready

- **Status:** fixed
- **Found by:** A tester (a model).
- **Tests:** `TestANodeThatReachesNoLeaderIsNotReady` in `internal/server`
- **Cost:** None.

## How it showed

One node of three was cut off from its peers and the store, but not from the database. For the 40 s of the run, `/readyz` answered 200, while its calls got `unavailable`. With the built-in engine, it answered 503.

## Cause

`useful` in `internal/server` took a known leader for one that the node can relay to. The built-in engine learns of leaders from the peers themselves, but PostgreSQL's leases name them to anybody who reaches the database.

## Fix

The engine's nodes already ping each other. A leader that has answered no ping for 3 s no longer counts. One leader that answers is still enough, and a node that serves a shard itself is ready as before.

The bug was first left open, on the wrong belief that nothing knew which nodes could be reached. Asking a leader from `/readyz` would let anybody make a node send calls, and a node that remembered failed relays might never learn that a cut had ended.
