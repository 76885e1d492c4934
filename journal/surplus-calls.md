# What a surplus call costs

## The problem

[The door](one-door.md) keeps surplus calls waiting at the node, on the theory that a waiting call costs only a kilobyte. But one that is never served is read, authorised and answered three times in five seconds, and then abandoned.
That is seven system calls, where a served pin with its release takes about four.

On a machine so busy that each node got a fifth of a core, 8,000 pins a second were offered and **none was served.** Reading took 39% of the nodes' CPU, and the door's refusals most of another 15%. Parsing each grant's JSON, only to learn its tenant, took 6%.

## The options

| Option | What became of it |
|---|---|
| Keep a call for longer than 2 s | Not built. It saves a retry or two, and the abandon still costs as much as an answer. |
| Read the sockets less often, so that the kernel holds the surplus | Not built. Heartbeats and releases would wait there too, and everything that was read would be stale. |
| Hold back a fixed number of calls for each refusal | That was [the first design](overload.md). Calls waited beside idle cores. |
| **A window in the client, for each tenant and shard** | Chosen. Each answer sends the next call, so the node is never idle while one waits. |

A window for the whole lane would have been simpler, but one slot that a loud tenant's call holds for 2 s would stop a quiet tenant on the same host.
A window does not open for `unavailable`. A fork whose source is on a dead shard would then hold up the forks of sound sources.

Three nodes shared one core of a quiet machine, and 1,000 hosts offered 16,000 pins a second for 10 s. That core serves 3,000 to 4,000. The versions ran in turn, three times.

| | Before | With the window, and no parsing |
|---|--:|--:|
| Pins served a second, over the whole run of 24 s | 641; 2,315; 1,981 | 3,552; 2,672; 2,753 |
| In the overload's last 2 s | 558; 3,762; 2,850 | 5,992; 4,684; 5,044 |
| In its worst 2 s | 163; 2,214; 2,040 | 2,284; 882; 2,085 |
| Calls that still failed, 8 to 10 s after it | 2,971; 423; 1,279 | 0; 0; 254 |

The two changes were not measured apart. The window needs a first refusal, so the first 4 s of an overload are as bad as before. It does little for a fleet whose hosts each have under one call waiting for a shard. Python and TypeScript have none.

## Refusals that come at once

On sixty machines whose checkpoints had become late, nodes answered 130,000 publishes and 100,000 adds a second, where 40,000 of each were normal with their relays. I had expected the restart of relayed calls after 4 s to be the cause.
But on the two nodes that I looked at, most answers were `overloaded`, which the limits on calls that wait for the store give at once. Each host's budget allowed two retries a second, and a host makes one checkpoint.

- Such a retry now costs four, and waits 250 ms or more. If every publish is refused, they take under 1.67 tries each (`TestCallsThatALimitRefusesAreSeldomRetried`).
- New layers are refused at three quarters of a tenant's limit, so those that were admitted can be published.
- A relayed publish is restarted after 12 s, not 4.

None of these has been measured alone. Hosts also asked for the topology 9,000 times a second there. That is 1% of the calls, and an older list of shards would send new layers to dead ones, so it stayed.

## A frozen node

A frozen leader had cost the slowest pins 3 s on sixty machines. That is the time after which a silent connection is closed, so those hosts probably had no [credit for probes](lateness.md#probes).
Their connections were already sending pings, whose silence nobody used. The first now goes after 0.75 s, and one that stays unanswered for 200 ms allows a probe on borrowed credit. By arithmetic that makes about 1.2 s.
The case `frozen` does not show the gain, because its hosts have credit: the slowest pins took 545 and 516 ms before, and 410, 426 and 1,712 after. One further run of the old version collapsed from its start, with the load's own cores full.

## Back under 50 ms

Three nodes on two cores were offered 3,200 lives a second for 9 s, and then 500. Callers gave up after 5 s. These are another tenant's pins in the one quiet run; two more lost much CPU to their host, and ended alike.

| The p99, ms | Before the overload | 0 to 3 s after it | 3 to 6 s | 6 to 9 s | Lives a second, in it |
|---|--:|--:|--:|--:|--:|
| As it is | 39 | 287 | 132 | 29 | 1,308 to 1,708 |
| A tenant with no call waiting starts at once | 38 | 262 | 126 | 32 | 1,354 to 1,932 |
| And an overdue call counts as four | 39 | 172 | 63 | 57 | 1,333 to 1,601 |

At 1,500 a second the same nodes had completed 1,086 to 1,432, so the overload costs no lives. But **the p99 is back only after 6 s, not 3.** The backlog lasts as long as its callers' patience, and keeps the cores full.
Serving it more slowly would leave calls waiting beside idle cores. [Neither change](../lab/alternatives/door-overdraft.patch) gained enough to keep.

## The other cases, before these changes

These ran twice, side by side on a machine of their own (8fe55bbb). The first of each pair lost much CPU to its host.

| Case | Result |
|---|---|
| A storm of 10,000 lives, on four cores | The longest took 4.4 and 2.9 s. Another tenant's p99 was 1.0 and 0.5 s at its worst. |
| One API key forks and deletes, on four cores | All of 8,000 a second, with a p99 of 184 and 76 ms |
| The store is frozen for 18 s, on two cores | The nodes took 0.6 to 1.3 cores, against 1.6 to 1.7 before. After its return, the quiet run's p99 was 106 ms from 3 to 6 s, and 42 from 6 to 9. The other's stayed over 160. |

In that outage nodes refused 4,000 to 6,600 tries a second, for 900 new calls. The budgets bound that, and a retry after `unavailable` goes through a relay.
