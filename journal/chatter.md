# Probes and heartbeats

## The problem

On eighteen machines at 60,000 references a second, nodes answered 80,000 calls of `GetTopology` a second, about one for each pin. One node also answered 4,300 questions about roll calls and 2,200 heartbeats.
Both grew when calls were late, and so made them later.

## Probes

The SDK probed a node once a call had waited 100 ms, or three times the average of its recent calls to the catalog. A publish always takes longer than that, so each one cost a probe.
A host that calls four times a second seldom has another sign that its node is alive.

| Option | What became of it |
|---|---|
| A longer fixed wait | Not built. Every frozen node would be noticed later, also in a quick cluster. |
| The node says "still here" for a late call | Not built. It halves the packets, and still sends more as calls get later. |
| TCP's acknowledgements | Not built. The kernel of a frozen process sends them too. |
| An average for each lane | Not built. With a median of 65 ms and a p99 of 320, 4.3% of simulated calls took three times the recent average. |
| **Twice the slowest recent call of the lane** | Chosen. It needs no guess at the distribution. |

With those times, 1.1% of each host's first 200 calls are late (`TestFewCallsAreLateThoughTheirTimesVaryWidely`). A node that has served another call meanwhile is not probed at all.
The price is that a frozen node is noticed later in a slow cluster: after twice the slowest call, and after 2.5 s at most. One call can only double that wait, so one failover hardly delays the next.

**That was not enough.** On sixty machines whose checkpoints all took seconds, hosts still sent 3 to 8 probes for each pin. Probes got rarer only with the age of one try, and each retry began anew.
So a host now has credit for 24 answered probes, which covers a failover, and earns one in 5 s and one for 16 successes. A pin that fails slowly for two minutes causes 64 probes, where it caused 1,081 (`TestAHostSeldomProbesAClusterThatStaysSlow`).
A host without credit notices a frozen node by its connection's pings, after 3 s.

The SDK also restarted every call after 4 s, which a slow store could not satisfy. It now does so only if the call may be lost, which is when it goes by plain HTTP or through a relay.

## Heartbeats and roll calls

| Option | What became of it |
|---|---|
| The relay answers, and reports to shard 0 later | Not built. A host would hear of its fence one heartbeat late, and an agent confirms its holder with a heartbeat. |
| Each shard watches its own hosts | Not built. The rule that a silent majority is the cluster's fault, and the check before a fence, would need all shards. |
| **The relay sends many in one call** | Chosen. Shard 0 still gives each answer, so nothing that they mean has changed. |

A node sends at most five such calls a second. Shard 0 answers what is routine, and the rest is relayed singly, so that a fenced holder holds up no other.
With over five nodes, the Go SDK sends these calls to its relay even if it knows the leader. By arithmetic, 20,000 hosts on sixty nodes then cost the leader 300 calls from nodes and 110 from hosts a second, in place of 6,500.
The leader still looks at each holder, in a few microseconds. In a smaller cluster hosts call the leader, since the hop would cost more than it spreads.

## The choice of a shard

A host that [names the shard](named-shards.md) of its new layers first asked which shards are well, and a host that calls a few times a second had to ask every time.
A longer life for that list would have sent more requests to a dead shard, for which they must then wait. So a host goes by its own evidence: a shard that has published for it in the last 3 s is well.
It asks if it knows of none, and for every sixteenth choice. In a large cluster it also prefers the shards of the nodes that it calls directly.
