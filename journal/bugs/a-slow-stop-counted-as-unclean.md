# A slow stop counted as unclean

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestASlowStopPausesNoDeletion` in `test`
- **Cost:** A node whose stop ends a replicated shard's majority takes up to 20 s to stop if the bucket is down, and not 3 s; one that hears from too few peers waits up to 8 s for them.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed
`TestDeepChainWithCurlAlone` once saw no deletion after a SIGTERM of all nodes, on a very busy machine. Its logs were not kept. A store that stands still for 4 s, or nodes that do, gave the same result every time: deletion was paused for an unclean stop.

## What caused it
Four limits were too tight for an orderly stop.

- A node tried once, for 3 s, to have the final ownership records written. Each of those tries ran a round of its own, so they also made each other fail.
- It took a peer for gone after 0.8 s. If all were slow, each took the majority for lost already, and none asked for a record.
- A shard took the stop for abandoned 5 s after it had begun, and replaced its final record, even if the node was still waiting for another shard.
- `tidemark up` killed a node after 5 s.

## How it was fixed
A node asks all its shards again and again, for up to 20 s, and each call renews the stop. The calls wait for one write, which goes on if they give up.
A node that finds no majority waits longer for the peers that have not answered. `up` allows 25 s.

## Limits
A stop that takes longer than that, or during which the bucket is down, is still unclean.

## Review

A second engineer read the stop for a final record that could stand while the shard answers, and for a node that could wait without end, and found neither.
The documented `docker run` killed a slow node after Docker's default of 10 s. It now allows 30 s; that was not run.
