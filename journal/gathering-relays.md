# Relayed frames wait for each other while grants are late

## The problem

On sixty nodes with sixty shards, at 80,000 references a second, each node sent 18,000 packets a second, which is 13.6 for a reference. An echo took 14 ms, where it had taken 2 with no load.
These shares are estimates from the counts of calls. No capture was taken.

| Packets that nodes send for a reference | |
|---|--:|
| Relayed calls and their replies. Two nodes exchange about 35 a second each way, so few share a packet. | 2.8 |
| Requests to the store | 2.6 |
| Replies to hosts | 1.7 |
| Raft's commits, with a beat of 4 ms | 0.6 |
| Witnesses, and shards' other questions | 1.0 |
| What an idle cluster sends | 1.0 |
| The rest, presumably bare acknowledgements | 3.9 |

So no single change saves much.

## Options

The savings are by arithmetic, for 40 shards.

| Option | Saves | |
|---|--:|---|
| Nagle's algorithm between nodes | Up to 12% | It meets delayed acknowledgements, so a call waits up to 40 ms each way, also on a quiet network. |
| A least time between two writes | 2% for 15 ms | Most frames find the connection idle for longer than that. |
| Each host chooses among its three relays by the leader, so that each relay serves fewer | 4% | A host's calls would be spread over three connections, and its releases would ride less often. |
| Only publishes, closes and the like wait, which are slow anyway | 2.5% | |
| `TCP_QUICKACK` off after each write to a host | 2.5% | It costs a system call for each reply, and does not help a call of over 40 ms. |
| **Each relayed frame waits for a time that follows the lateness of the node's grants** | 6% at 7 ms, and 11% at 20 | Chosen. |

It does nothing while pins and adds take under 25 ms, or on a connection that would rarely have a second frame in that time. Beyond that it makes late calls later still, by up to 20 ms each way.
That suits a network that is short of packets, where the target for a hold is missed anyway and the danger is a collapse. **It has not been measured on such a network.**

[Several commits in flight](commits-in-flight.md) also cost packets once a commit takes many beats. The beat now follows half a commit's time, up to 8 ms, which saves about 2% there.

## What one busy machine showed

`ss` counted the segments of each connection for 5 s. Twenty nodes with four shards took 2,000 references a second, so that each pair had about the rate of sixty machines. These two runs are without the change.

| Data segments and bare acknowledgements, a second | An add's p50 was 10 ms | It was 102 ms |
|---|--:|--:|
| Between nodes | 13,053 and 6,842 | 8,324 and 5,680 |
| From nodes to the store | 6,960 and 2,575 | 2,981 and 2,683 |
| From nodes to hosts | 3,468 and 1,683 | 4,058 and 3,699 |

**So a third of the nodes' packets are bare acknowledgements, and nearly half once calls are late.** Linux delays one for 40 ms at most, so a reply that takes longer costs two packets.

Two clusters of sixteen nodes and three shards then ran side by side, with and without the change, and with each commit held back for 35 ms. The machine was overloaded, and both served 77% of 1,600 a second.
The nodes sent each other 4,175 data segments and 3,180 acknowledgements a second with it, and 5,020 and 3,503 without: 14% fewer. In a second such pair both served under a quarter, and one count is missing.
