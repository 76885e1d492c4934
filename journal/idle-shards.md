# Idle shards

## The problem

Shards are never split, so a cluster that is to grow needs many from the start. But an idle shard committed 15 times a second, and three nodes with 180 shards did not start on three cores.
The target was 0.05 cores for an idle node among 48, with 256 shards.

Nine nodes with 48 shards give each node as many replicas. Their profile was flat: Go's scheduler 20%, reading Raft's frames 15%, writing them 8%, each replica's tick 15%, the tasks 10%.
Half of the tick was a view of the cluster, for which each replica asked all the others on its node. That grows with the square of a node's replicas.

## What each step gained

`go run ./lab/idle -nodes 9 -shards 48`, on three cores of a machine that others kept at a load of 150. Each row is one run of 5 or 10 s, and has the steps above it.
The second ran beside a compiler, and the next two beside each other. The first and the last ran alone, so part of the last step's gain is due to that.

| | Cores of the median node | Of the busiest | Commits a second |
|---|--:|--:|--:|
| Before | 0.245 | 0.337 | 720 |
| The tasks sleep | 0.169 | 0.218 | 105 |
| A view for one shard, one plan for each node, and gossip of changed lists only | 0.148 | 0.191 | 106 |
| The replicas sleep, and digests and gossip slow down | 0.094 | 0.160 | 68 |
| A node whose replicas all sleep is asked for its report a quarter as often | 0.069 | 0.130 | 67 |

Three nodes with 180 shards now start in 11 s, and idle at 0.17 cores each. The store's bill for them is $36 a month.

**The target is missed with nine nodes, and was not measured with 48.** Forty-eight nodes had founded only shard 0 after 35 s on three cores, when the run was stopped. While all nodes have news, gossip still costs a report between every two of them.
What is left of an idle node is flat again. Before the last step it was the scheduler 24%, frames 20%, gossip 9%, the node's own timers, and five reads of the store a second.
Most of the commits that do not come from rounds are shard 0's, which every node asks for new holders twice a second.

## The tasks

| Option | |
|---|---|
| Slow every timer down | It delays a busy shard's work too. An earlier trial took twelve nodes from 0.22 to 0.135 cores, and made failovers ten times slower. |
| Stretch every wait while the shard is idle | A pass of the mark waits between its pages, and would take a thousand times as long. Not built. |
| Notify each task of its own events | There are thirty tasks, and one forgotten event would lose work for ever. Not built. |
| **A step says that it found nothing, and any write wakes all tasks** | Built. A task that says nothing polls as before, and a forgotten event costs one round of 10 s. |

Three things broke in my first design, on paper:

- The horizon stood still, so the first request was decided up to 10 s in the past. That would shorten the grace after an undeletion. The arbiter now catches up before it decides.
- A shard that reports no load for 3 s is taken for dead, so nothing would have been forwarded to a sleeping one. Its node now reports for it, and keeps the reply for its first request.
- An expiry would have been a round late. A shard now stays awake while one is less than two rounds away.

Reads do not wake the tasks, or `status` would keep every shard awake. Two timers of each leader still fire once a second, and commit nothing: the ownership record's, and the engine's look at the head.

## The heartbeats

| Option | |
|---|---|
| Send none, and let a caller wake the followers | The first caller after a freeze would pay its own timeout and then the election's. Not built. |
| Two watchers for each node, who raise an alarm | It needs the fewest frames, but misses a partial cut, and a node that dies with its watchers. Not built. |
| **One pulse between two nodes, with a generation** | Built. It takes the same path as the heartbeats did, and has the same timeout. |

I had expected each shard's work to be the cost. It is mostly the frames, and the wake-ups that they cause. So pulses come at half the heartbeats' rate, and a quarter of the answers'.
Without the generation, a node's pulses would hide the failure of one of its replicas. `lab/model/sleep.go` has that and four other broken variants.

With no caller, a sleeping shard had a new leader 17 to 170 ms after its leader stopped, was cut off, froze, failed or stepped down. That is one run of each, in one process.

A large shard that stays idle compares its unchanged rows ten times more slowly than before. It first finishes one whole pass at the old pace.

## Moves

One replica moved at a time in the whole cluster. Now each node may receive one, and the plan counts the moves under way as done.
In the planner's tests, a returning zone of four nodes gets four at once. Growth from 3 nodes to 60 begins 57 at once, and under a tenth of its moves are needless. Neither was timed on real nodes.

## The default stayed at four shards at first

To grow twentyfold, three nodes would need 64 shards. `tidemark-lab bench --large-bucket=false --working-set 1000 --rate 600` ran for 6 s on the same three cores.

| Shards | The nodes' CPU for a reference |
|--:|--:|
| 4 | 2,987 µs |
| 64 | 3,802 µs |

Each is one run. Another with four shards gave 1,558 µs, but other processes then filled the cores. Capacity was not compared, and should suffer more, since fewer calls share a commit.
Hosts and roots are spread over all shards, so hardly any sleeps. A shard that deletes all the time costs $5 a month at the store, which is $320 against $20.
Many shards could be the default if a small cluster placed its hosts and roots on only a few of them. That [was built later](how-many-shards.md).

## A second reading

It found no wrong answer and no loss. Every answer still needs a commit, so sleep can only cost time. It found two such delays:

- A request for a report that was made during sleep could be held for 10 s after the shard had woken. Meanwhile a frozen member counted as live, and a replica at the gate lacked fresh reports. A node now gives such requests up.
- A leader woke for a handover, found its followers' last pulses too old, and slept again before its next try. It now stays awake for that.

## Waking less often

Eighteen nodes with 96 shards ran on three cores of a machine with a load above 100. Each row is one run, and has those above it.
The busiest node leads shard 0, whose work hardly changed, so it shows how the machine's speed varied.

| | Cores of the median node | Of the busiest | Commits a second |
|---|--:|--:|--:|
| Before | 0.083 | 0.177 | 122 |
| Pulses every 250 ms, half the acknowledgements, and the node's timers on one grid of 125 ms | 0.051 | 0.157 | 122 |
| Rounds of 30 s after half a minute, and digests only in those | 0.055 | 0.183 | 84 |
| Idle connections to peers are closed | 0.055 | 0.196 | 81 |

The three parts of the second row were not measured apart. The last two rows gained less than the noise, although I had expected a sixth from the rounds.
The last is for larger clusters: a trace showed that each node pinged every other once a second.

The slower pulse has a price. A sleeping shard's frozen or cut-off leader is noticed 150 to 400 ms after the fault, where it was 90 to 150. A killed one is noticed at once, as before. My first version waited for its next pulse too, which only the timings in a test showed.

**The target is still missed by a tenth, with 18 nodes.** The nodes of shard 0 miss it by far, since every node calls that three times a second, and each call is a commit.
Reads that share a confirmation of the lead would mend that. Aligning all nodes' grids by the wall clock would batch the pulses, but mostly on one machine, so it was not tried.
