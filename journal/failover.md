# The stall when a machine dies

## The problem

At 503ccc3 the slowest pin took 1.04 s when a machine was killed, 1.36 s when it was frozen and 1.18 s when it was
cut off. The aim is under a second, and no stall on other shards. The benchmark now reports the slowest pin on each
shard, which showed two more stalls that the totals had hidden.

## Where the time went

Nearly all of it is the election. Dragonboat draws a timeout between one and two times its setting, which was 500 ms.
From the election to the new epoch takes a few milliseconds. With a frozen leader the SDK added up to 0.3 s, since it
asked each node who leads only four times a second, and left a deposed leader only after 500 ms.

| Option | |
|---|---|
| A timeout of 300 ms and nothing else | Dragonboat sends nothing while it syncs, so one slow sync deposes a leader. That is why it was 500. |
| Keep 500 ms, and narrow the random part | Dragonboat has no such setting. We could feed it ticks, but those also run the clock of its proposals. Not built. |
| Elect at once when the leader's port refuses | Helps only if the process dies and the machine lives. Not built. |
| **300 ms, and a stand-in** | While Dragonboat is silent, `wire` sends empty heartbeats or answers for it, for 500 ms at most. |

So a slow disk has more time than before, and a machine that stands still has less. The other price is that an
election needs the candidate's sync, a voter's and a round trip within the timeout.

Three smaller things, all by reasoning:

- The SDK asks ten times a second, and leaves a deposed leader as soon as it knows. It still does nothing for a call's first 250 ms.
- Two followers that ask for pre-votes at once both get them, split the vote, and wait another timeout. Now the one
  with the worse log, or the higher ID, gives way.
- A follower forwarded its last arbiter's `Begin` to the new leader, whose first epoch then ended at once. That was
  in the logs of most loaded runs. Forwarded proposals are dropped.

## Two stalls on other shards

**Leaders were handed to the frozen node.** Gossip takes 2 s to call a node silent. Until then it is ready and leads
nothing, so it is the best heir. Each such handover stopped a healthy shard for an election timeout, and the next try
waited 10 s, so the leaders stayed uneven. An heir must now have answered a heartbeat in the last 150 ms.

**A node's return cost more than its loss.** After a thaw or a healed partition, every shard with a replica there
stalled for 0.5 to 1.4 s. The follower answers seconds of queued heartbeats at once, and for each answer the leader
reads it the same 10 ms of log. Answers that come within 25 ms of the last are now dropped.
