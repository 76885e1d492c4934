# With PostgreSQL, a node that is cut off says that it is ready

- **Status:** open
- **Found by:** A tester (a model).
- **Tests:** `TestANodeThatReachesNoLeaderIsNotReady` in `internal/server`, marked as expected to fail

## How it showed

One node of three was cut off from its peers and the store, but not from the database. For the 40 s of the run, `/readyz` answered 200, while its calls got `unavailable`. With the built-in engine, it answered 503. No data is at risk.

## Cause

`useful` in `internal/server` takes a known leader for one that the node can relay to. The built-in engine learns of leaders from the peers themselves, but PostgreSQL's leases name them to anybody who reaches the database.

## Why it is open

With PostgreSQL, the router has no record of which nodes it can reach. No fix was built.

| Option | Why not |
|---|---|
| `/readyz` asks a leader | It needs no credential, so anybody could make a node send calls. |
| Remember that the last relay to a node failed | An unready node gets no more calls, so it might never learn that the cut has ended. A frozen leader would also make its healthy peers unready. |
| Probe the leaders in the background | This should work. It is new traffic between all nodes, on which rolling restarts would depend, so it needs fault tests of its own. |
