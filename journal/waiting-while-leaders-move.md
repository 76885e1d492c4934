# The wait after a cold start, while leaders move

*The search and the poll that this entry describes have since been [replaced](bugs/old-disks-deleted-what-was-confirmed.md). The wait is still committed, and now lasts 3 s.*

## The problem

Sixty nodes with 180 shards were killed and started under load. They granted again within seconds, and deleted nothing until the load ended five minutes later.
Nothing was lost, but P4 must not depend on a quiet moment.

All of the wait was in the leader's memory. Each new leader counted its 30 s again, and until then told the others that it was not confirmed. Each shard asked
all shards in a row, once a second, and began again at the first "no". So deletion needed 30 s in which none of 180 leaders moved.

Reading the code showed two more obstacles, which we did not measure apart. The search for lost commits also began again in each epoch. And a shard repeated its pins for one
asker at a time and sent the others away for half a second, while all of them asked in the same order.

The model had passed, because its wait was one step and a failover was never forced upon it.

## The rule

A shard commits each step of its wait: the time so far, that it has found its record after that time, and which shard it asks next. A cold start or a takeover forgets all three.
The time is a sum of the leaders' own monotonic clocks. Epochs do not overlap, so the sum is never more than the time that has passed, and no wall clock is trusted.
It is committed with each round, once a second, so an epoch that is shorter than that adds nothing.

The question and the search are now one call. A shard that is confirmed repeats its pins as it answers, and does so for any number of askers at once.

None of the other options was built.

| Option | Calls | |
|---|---|---|
| Keep the balancer still during the wait | N² a second | Failovers move leaders too, and a slow node would keep its shards for as long as any shard is down. |
| Each shard tells shard 0 when it is confirmed | N | Two shards come back on old disks, and shard 0 stays up. Its list is then out of date, and lets one of them write while the other is foreign. |
| Shard 0 polls for everybody, and gives tickets for its next poll | N for the poll | It is sound, but the tickets must outlive shard 0's own losses. And the search still needs its N². |
| **Each shard asks each other once, in the call that the search makes anyway** | N², once | Built. |

So the calls still grow with the square of the shards. We found no way around that: a popular parent has links from every shard, so every pair has something to repeat.
But each shard sends and answers only 179 of them with 180 shards, once for each cold start, which is less than a second of its ordinary calls.

## What it costs

- The search for links now follows the 30 s instead of running during them, and nothing is condemned until it ends. The bucket is still listed at once.
- The answers are no longer of one moment. A shard whose record becomes foreign after it has answered does not hold back the one that asked. To lose a record that way, the original's
  shard must be down, and its other shards must have been down or cut off for the copy's whole wait. Then the copy could win before, too.

## Two calls after all

The first of those costs failed the audit's `TestStatus`. A store that died within 30 s of a cold start kept the shard from ever being confirmed, and so from searching.
Garbage then stayed uncondemned for as long as the store was away, and `why` could not say that the store was the reason.

So the question and the search are two calls again. The search goes round the shards as soon as they serve, and the question goes round after the 30 s.
Both commit their progress in the same cursor. That doubles the calls, to 358 for each of 180 shards. The times below are from before this change.

## A false alarm

A shard said that it "has lost commits" whenever another shard had a link to it whose parent was not whole. But a forced shard gets back links that it had released, and their parents are
rightly gone. So a shard that had only restarted at the same time paused, and told the operator something untrue.

The parent's shard now judges. A link is live only once its parent is sealed, and lost commits are always the last ones. So a parent that it never issued, or that is still open, proves a loss.
A parent that it has condemned does not, provided that it condemns nothing during the search.

## What was checked

The model has the wait in steps, shapes in which the leader moves after every step, and the search. Twelve new variants each leave out one clause, and each fails.
One surprised us: `condemnsWhileSearching` passed at first, because the model's main property excuses a link once its repeated pin has failed. It needed a property about the parent's bytes.

The simulation's `TestWaits` and its planted bugs cover the same ground on the real code. Seed 4542 of `TestForcedStarts` then found an older fault. A round
read the value that an operator had taken over, and timed out. Its judgement ran after a later round had replaced that value and forgotten the takeover, and so declared it foreign.
Now a read that a confirmed write has overtaken is repeated. The model cannot show this, because a leader has one round at a time there.

On real processes, three nodes were killed and started, and then frozen in turn
for one second in every two, while a host made links. The wait was 6 s. These are single runs, on a shared machine of 32 cores.

| Shards | Load average | Before (e013007) | Now |
|--:|--:|--:|--:|
| 8 | about 20 | not within 60 s | 9.2 s |
| 60 | about 60 | not run | 13.0 s |
| 180 | about 80 | not run | 31.4 s |

The last row is with etcd's Raft, and the others with Dragonboat, on which three nodes did not found 180 shards in time at a load average of 120.
`go test ./test -run LeadersKeepMoving -cold-shards 180` repeats it. The sixty machines were not measured again.
