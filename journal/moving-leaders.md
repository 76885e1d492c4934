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
