# Links after a forced start

## The problem

`force-start` takes a shard back in time, and pauses its deletions while hosts pin again. I had thought that enough, since the operator accepts the
loss of *that shard's* commits. The audit showed otherwise (`TestForcedStartOfAParentsShard`, at d952e31). Among the lost commits was the hold of another shard's link, which no host
can pin again. `fsck` was clean, the operator resumed, and a parent was deleted under a snapshot whose own shard had lost nothing, and under a hold granted afterwards. The models have no forced start across shards, and neither has the simulation.

Reading for the fix found its mirror. A forced shard can have a link again that had died and released its parent. A new child would attach to it, and the parent's shard is not even paused.

## Options

| Option | |
|---|---|
| Settle all shards, as after a restore | The most thorough: it also drops what has lost its bytes, stamps names again, and frees the holds of forgotten links. But no shard grants meanwhile, for minutes on a large catalog, and it drops users' snapshots unasked on shards that lost nothing. Not built. |
| Pin again as the forced shard starts | Two forced shards would wait for each other. |
| **Pin again in the resume, and before a link takes a child** | The operator has no new step, and cannot leave one out. |

So the resume of a forced shard has every other shard repeat its links' pins, with a new token where the old one has expired. If a parent itself was lost, the resume is refused and names the orphans. On a shard that was ever
forced, a link repeats its pin before its first child in each epoch, which costs that child a hop and two commits.

**My first fix (2e88e25) had two holes, which a second reviewer found.** A link whose parent had lost only its seal was reported, and left as it was. The host sealed the parent again, a new
child attached, and the parent was deleted under it (`TestForcedStartThatLosesASeal`). Now such a link gets a new token, and its shard doubts its links as a forced one does. And the resume
trusted shard 0's list of shards, which may itself have gone back. Now it asks the bucket too, and shard 0 lists again any shard that reports its load.

**A third reviewer found an older hole,** at 7997535. A forced shard 0 forgot the last hosts that had registered, and gave their IDs to the next. Fencing one then ended the other's holds
(`TestForcedStartThatLosesAHost`). Now it skips 65,536 numbers, and a forgotten ID can still be fenced. That is a bound and not a proof: it fails if more hosts than that registered in the lost commits, or if a second
forced start goes back to before the first. A heartbeat from such an ID also stopped the fence agent for every host, until the holder got a row with no host.
Each of three reviews found something here, so **expect more**.

## What is left

This is tested (`internal/shard/era_test.go`) and not modelled. A link that the forced shard has *forgotten* leaves its hold on the parent for ever, which leaks that chain. A name may outlive its
snapshot if the stamp was lost. And snapshots that return without their bytes must be deleted by hand.

Two forced shards that each have orphans of the other can only be resumed with `--restored`. And a revived *open* layer under a revived link can be sealed with no new pin. That takes a host
which goes on with a draft that it had given up, and was found by reading.
