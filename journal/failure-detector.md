# Noticing a dead leader, and stopping without a stall

## The problem

At 8dea747 the slowest pin took 0.5 to 0.6 s when a leader's node was killed or frozen, and as long when it was stopped
cleanly, because it handed nothing over. The targets were 500 ms and 100 ms. After a crash of all nodes, serving took over 10 s to return.
[failover.md](failover.md) has the earlier work.

## Options for the election

| Option | |
|---|---|
| Halve Dragonboat's timeout | It needs twice the ticks and heartbeats, which are most of an idle replica's cost. The timeout is still drawn between one and two times the setting, and cannot adapt. Not built. |
| One heartbeat for each pair of nodes | With 60 nodes and 9 replicas on each, two nodes seldom share more than one shard, so it saves little. Nor does it see one replica fail. Not built. |
| Our own timer, and then `TimeoutNow` | That skips the pre-vote, so one follower that is slow to read deposes a good leader. Not built. |
| **Our own timer, and then ticks** | Built. Dragonboat is given enough ticks to ask for pre-votes at once, and a majority must still agree. |

So Dragonboat now ticks every 100 ms instead of 25, and sends half the heartbeats. Between them a leader sends *pulses*, which are not answered and which
Dragonboat never sees. A follower suspects its leader after 150 ms. A voter that suspects it too marks the request as a handover's, which is the one kind that Dragonboat
hears while it still believes in a leader. My first plan was to tick the voter as well, but that would often have made it stand itself, and split the vote.

Three things guard against false elections:

- The timeout is twice the longest gap of the last 30 s that ended well, up to 300 ms.
- A follower whose own timer was late first reads what has come meanwhile.
- A change of term buys 300 to 600 ms, so that a retry never cuts short an election on slow disks.

**A hang-up is not a death.** At first a follower stood as soon as its leader's connection ended. A test that resets all connections at once, as a proxy's restart would, then changed the
leader. Now the follower calls back, and stands only if it is refused. This helps less than I expected: a killed process closed its sockets 0.2 s late in one run, after the timeout.

**The slower clock had a price that I had not foreseen.** Dragonboat counts the wait before it repeats a failed rebuild in ticks. That became longer than the second after which a replica calls itself ready, and
`TestALearnerThatIsBeingRebuiltGetsNoVote` failed. A replica now lags from the start of a rebuild until its log has moved. A handover that fails also holds up commits for 500 ms now, and not 300.

A node tells its callers of a new leader as soon as its own replica follows one, without waiting for gossip. The SDK leaves a silent node that only relays after about 0.3 s instead of 0.7 s; that is by
reading, since no run here had enough nodes to relay.

## A clean stop

`Leave` hands over each shard that keeps its majority, and relays calls for another 100 ms. A shard that loses its majority stays, or its next leader would grant after the final ownership record.
The first version asked all leaders at once. Each chose from the same view, and seven of nine shards went to one node. Now they go 25 ms apart. The node comes back [by its marks](restart-marks.md), with no change of leader.

## A crash of all nodes

I expected the time to go into applying the log again. Most of it went into *reading* it. Tan's index never merges its entries, because it does not set their length, so each
Raft entry costs an open, a read of 32 KiB and a close: 33 µs on a quiet core, and 200 µs on a starved one. A replica did that twice for up to 100,000 entries.

| Change | |
|---|---|
| **The rows are made durable every 10 to 20 s too** | Bounds the entries. How much log is kept still goes by size. |
| **Dragonboat gets the entries that the start has just checked** | One read instead of two. |
| Reading Tan's files with a parser of our own | Would save most of the rest, a few tenths of a second. Not built. |

More flushes mean that more short-lived rows reach Pebble. That cost was not measured apart, nor on rows that do not fit in memory.

## Followers that cannot keep up

A follower that applied more slowly than it received kept every entry, in its log and in memory. Dragonboat's own limit would slow the leader down to the slowest follower, which is the opposite of what we want.
Now the follower drops new entries while 128 MiB wait to be applied. It lags, and is rebuilt if the leader's log leaves it behind. A replica whose log or rows have not finished a write in 10 s counts as stopped, and is replaced after `replace_after`.
Its test holds the rows' lock; no test hangs the log itself.

## Measured

