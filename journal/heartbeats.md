# Heartbeats, suspects and the fence agent

## The problem

20,000 hosts at one heartbeat every 10 s are 2,000 calls a second, on the shard that also has the holders and the fences. And the mistake is not symmetric: a late suspect costs storage, while a wrong one may get a healthy host powered off.

## What is stored

| Option | Why not |
|---|---|
| Each heartbeat, in the log | 2,000 replicated writes a second for ever, of times from a clock that may be wild. |
| Nothing | A host that dies just before a failover is never heard by the new leader, so it looks like one that sends none, and is never fenced. |
| Each node hears for itself | Suspicion would then need the nodes to agree. |
| **Only the changes: first heard, suspect, heard again** | Chosen. The times stay in the leader's memory, on its monotonic clock. |

Only the last was built. Measured with 20,000 holders from one client, on three nodes with one shard, twice, on a 32-core machine with a load average between 70 and 210:

| | Entries in shard 0's log, a second | Cores used by its leader |
|---|---|---|
| No heartbeats, 20 s | 9.4 and 10.2 | 0.11 and 0.11 |
| The first heartbeat of all 20,000, 15 s | 199 and 158 | 1.0 and 0.9 |
| Steady, about 2,200 a second, 40 s | 9.0 and 9.6 | 0.74 and 0.83 |

So the log does not notice them. The leader does: about 300 µs of CPU for a heartbeat, which is more than was expected. They were plain HTTP requests then.

A profile at b88ea31 puts 14% of that in the heartbeat itself, half of it reading rows. The rest is HTTP, system calls, and waking threads: at this rate each call finds the node asleep. We expected a trunk to save most of it, and tried that, on the same commit, with 5,000 connections, as a fleet has one for each host. The runs alternated, at a load average of 50 to 90:

| | CPU for a heartbeat, µs | The leader's memory, MB |
|---|---|---|
| Plain calls | 211, 292, 318 | 510, 521, 449 |
| On trunks | 297, 179, 267 | 602, 603, 593 |

They now go on trunks, but the difference is within the noise, because a host has nothing to batch a heartbeat with. So 20,000 hosts cost one node under a core, and a longer `suspect_after` lowers that in proportion. Memory matters more: with one connection the leader had 126 MB, so each costs 65 to 95 KB, and 20,000 would cost 1.3 to 1.9 GB.

The first two runs then killed the leader and stopped 100 holders. In the second, exactly those 100 became suspects, 60.4 s after the new leader began. In the first there was another election 49 s later, and no suspect by the end at 75 s. That is the price of keeping times in memory: leaders that change faster than `suspect_after` suspect nobody.

## Whose fault is the silence?

A new leader starts everyone's silence from nothing. That is not enough, because a leader can also keep its place while it hears nobody:

- **It is paused,** perhaps with the whole cluster, and wakes to find every heartbeat old. So it looks at the holders once in each interval, after an empty commit, and a gap between two looks starts the silence again. During such a gap a heartbeat goes through a commit too, so a deposed leader cannot swallow it.
- **The hosts cannot reach the cluster.** All that the leader sees is that most are silent. Merely waiting while that lasts would not do: when the first half are back, the other half would be suspects at once. So the silence starts again from the last look at which most were missing.

Suspects are left out of that majority, which is why being one is stored. Otherwise dead holders that nobody has fenced would add up, and after a failover they would look like an outage for ever.

The rule is wrong when most of a fleet really dies, and then an operator has to fence them. That seemed the right person for such a day.

## The agent

Nothing is written before it runs. The suspect's row is already the durable reason to run it, so a failover needs no recovery, and the agent must bear being run twice. `TestFenceAgent` kills the leader while the agent runs.

A bound on concurrent runs alone would still walk through a cut-off rack in seconds, so there are rounds with a rest between them. Suspects take turns, or four broken BMCs would use up every round.

The agent acts on a *host*, while a fence names one *life* of it. A host that reboots leaves a silent life behind, and the agent would power off the healthy new one five minutes later. So it is not run while the host has another life. For the same reason the CLI registers as `HOSTNAME/cli`: under the bare hostname, one `tidemark restore` would have looked like a newer life, and kept the agent from that host for good.

A heartbeat that arrives while the agent runs does not stop the fence. If the agent then says that the host is off, it is.
