# Moving a leader only when that pays

## The problem

On eighteen machines with idle cores, each node handed a shard over for balance about once a minute. A new leader must claim IDs in the bucket before it adds or publishes, so each move stops those calls for two trips.
The balancer moved a shard whenever the loads were uneven and the giving node's delay was over 5 ms. On those machines every node's delay always was.

## What a move can gain

A follower writes and syncs as much as its leader, so a move frees only CPU. A node that is much slower than the rest sheds its shards by [another rule](slow-machines.md), which has not changed.

`TestLeadersStayOnNoisyMachinesWithIdleCores` simulates 18 nodes at 35% of their cores for 13 minutes. Loads wander by a quarter, and each node's delay by 40% around 4 ms.

| A busy cluster evens out two nodes if the giving one | Moves | Late calls |
|---|--:|--:|
| has a delay of over 5 ms | 680 | 0.09% |
| is also at 60% of its cores, or has twice the other's delay | 56 | 0.09% |
| **is also at 60% of its cores** | 20 | 0.07% |

Each row also allows a move to a nearly unused node. The older simulations of slow machines pass as before. I had expected them to need the second row, since a machine that loses half its cores never uses 60% of them.

## Thin shards

Sixty noisy machines with sixty shards still made 105 moves for balance in five minutes. Each shard had so little load that the cluster counted as quiet, where a node on probation may take shards too.
In 67 of those moves, the receiving node had earlier handed a shard over for being slow. Probation now holds while any shard is in use. That has not been run on such machines again.

## The errors during a move

The nodes' metrics had shown `unavailable` for one publish in eleven. Twelve forced moves under 200 lives a second gave about 400 such errors, and no caller of the SDK saw one.
They were answers to relaying nodes. Over half came from the new leader while it was getting ready, and the relay asked again every 3 ms. A relayed call now waits there for up to 250 ms.

## A leader that has lost its cores

At 80,000 references a second, one leader's host took two of its cores. Its shard fell behind for good, while its followers were mostly idle.
A node counted as slow by the delay of its commits, and [the door](one-door.md) exists to keep that low. So the balancer lacked two facts: that calls are waiting, and how much CPU each node could get.

Counting the wait at the door by itself would move every shard of a cluster that is simply overloaded. So it counts only once it has lasted 2 s, and if most other nodes have more idle cores than this one can get in all.

In the case `crowded`, four nodes have two cores each, and serve 7,000 pins and 200 lives a second on two shards. Then four busy threads share the leader's cores.
In each of three runs the leader found that it was starved, and the shard moved. In the two quiet ones that took 6 to 9 s, because the backlog came and went at first. No call failed, the worst p99 was 1.6 and 2.9 s, and 6 s later it was 15 and 35 ms.
The third machine stalled as a whole, and 7,500 calls failed. With only two busy threads the leader nearly kept up, and stayed. The old version was not run with four.

## One node of four is killed

Four nodes had a core each. With four shards, a quiet machine completed about 2,000 lives a second. With eight, two fairly quiet runs completed only 1,000 to 1,400; their load had three cores, so that may not be the nodes' limit.
Most of the rates that I had planned as 70% were therefore overloads, and the target of 3 s was not measured on a quiet machine. Those runs showed two things.

- With four shards, a kill gives one node two shards in use. Rates that four nodes had served then fell behind until the node's return.
- A node's return raises the term of every shard that it has a replica of, which was six of eight. Under overload, another tenant's p99 was then 0.4 to 3.4 s for a few seconds.

The balancer gives no shard to a node that uses nine tenths of its cores. But commits get smaller to fill any free CPU, so after a kill all may look that busy. That is my guess at why 80% once did not recover.
[A patch](../lab/alternatives/relief-by-backlog.patch) lets a node with no backlog relieve one that has one. These are single runs with eight shards on a very busy machine, which served about 1,100 lives a second.

| Lives a second | Version | A life's p99 before the kill, ms | A pin's p99 before, and in each 2 s after | Calls that failed |
|--:|---|--:|---|--:|
| 770 | Without it | 4,456 | 196; 1,049, 103, 80 | 1,566 |
| 770 | With it | 717 | 109; 647, 138, 144 | 0 |
| 880 | Without it | 1,401 | 65; 416, 105, 89 | 460 |
| 880 | With it | 274 | 25; 105, 72, 52 | 0 |

The runs differ as much before the kill as after it, so they show nothing about the patch, and it is not in use.
