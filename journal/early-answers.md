# What an answer waits for

## The problem

A replicated shard answered as soon as Raft had committed. If the disks of its majority then went back by a second, it forgot acknowledged publishes, deletions, names and fences
([the bug](bugs/all-disks-of-a-replicated-shard-go-back.md)). Reserves, revivals and recovery rounds exist to limit that damage, and many of the other bugs are in them.
`wait_for_store = "always"` prevents it, but then every pin takes a PUT, and none works while the bucket is down.

## The options

| Option | What became of it |
|---|---|
| Every answer waits | It stays for one node and PostgreSQL. It ties the 50 ms of a pin to the store. |
| One watermark for all answers | Safe, and simple. In a simulation of 18 shards it delayed 16% of pins at 35 publishes a second, and all of them at 2,000. In an outage one stuck write stops them all (`oneWatermark` in the model `stamp`). |
| Track the rows that each decision reads | Not built. It costs every pin a set of keys, and a new leader would not know the unshipped ones. |
| The watermark by default, and one stamp for a short list of calls | **Chosen.** A call whose author forgot about shipping is slow, and not unsafe. |

[The log's page](../docs/internals/log.md#what-an-answer-waits-for) has the rules.

## Choices in building it

- **A stamp takes no serial. A record does.** So the counter alone orders stamps and records, and a hold's serial is its own stamp.
- **Package `shard` opts in, and not the rules.** A rule only says what it rests on. If `Tx.Pin` made its decision early, any new call that pins something would become early by accident.
- **`PutRow` stamps snapshots and holders,** so that no new way of changing one can forget to. Preparing a snapshot for a name keeps the stamp, or naming it would hold up its pins.
- **A name's previous value has a table of its own.** A removed name then needs no tombstone, and `GetName` reads that table only while some name is moving.
- **In a known outage, a decision that would wait is undone.** Otherwise each failed deletion or expiry would leave an unshipped stamp, and block that snapshot's pins until the outage ends.
  The first version undid fences too, which `TestAHeartbeatTellsOfNoFenceThatTheRecordLacks` caught. A fence now stands, as a pause does.
- **Fences and links' releases go to their shards side by side.** Each now takes a PUT, so in turn a fence of 180 shards would take 180 of them.

## What it costs a pin

`BenchmarkEarlyGrants` makes a pin, an add and two releases, with a commit for each, on the engine in memory. These are five alternating runs of 20,000 rounds, on a machine that was very busy.

| Change | Processor time for a round, before | After | Allocations, before and after |
|---|--:|--:|--:|
| The watermark and the stamps (166c8321) | 235 to 290 µs | 201 to 288 µs | 444, 455 |
| Waiting, links, and the doubt's code while it is off (up to d44f58ab) | 190 to 250 µs | 212 to 260 µs | 444, 448 |

So the noise hides any change. The further allocations are those of the longer state row, which a real shard writes once for a whole group of calls.
An add on a tentative link costs one more call to the parent's shard. The latency of a cluster under load has not been measured.

## What went wrong

The second and third were faults in the rules. The first came from letting a refusal that writes nothing wait only for the watermark, which saves a PUT for each `not_found`.

| Fault | Found by | Now |
|---|---|---|
| `token_expired` rests on the horizon, which is housekeeping. If it waited only for the watermark, a regrouping could take the horizon back and execute the token. | Reading; `expiryWaitsForWatermark` in the model `refusal` | It waits for its own commit. So does `ExpireForwards`. |
| A forwarded `AddLayers` was refused once the second shard had shipped that. The first could still lose its choice, and grant the same token elsewhere. | Writing the simulation's oracle; `forwardedRefusalIsEarly` | The refusal waits until the choice is shipped. |
| A retry of `AddLayers` shows its layers' present states. It showed an unshipped seal, and gave no URL for that layer. | The simulation, with seed 3 of `TestDoubts`, as "seal lost" | A retry rests on those seals. |
| The floor was set as the counter entered its first block, which is not shipped at once. A shard that lost that commit took the objects of its lost adds for unaccounted. | The simulation, with seed 75 of `TestOnlyEarlyGrantsAreLost` | The reservation sets it. |
| Two leaders share a block of holders' numbers, and G21 skips only serials. So both gave one number to different hosts, and the deposed leader's log then won. Neither host was answered, but `ListHosts` is early, and a node that had read it would take the number for the wrong host's until it restarted. | The simulation, with seed 1787 of `TestOnlyEarlyGrantsAreLost` at e30f069d | A leader registers no new host until its epoch is shipped (G10). That answer waits for the bucket anyway. A skip or a new block at each failover would use up the numbers, which are few. |
| A claim of holders' numbers left out up to three blocks, unclaimed. If its commit was lost, the next history could take one of those. Nodes that had listed them as empty would refuse its new hosts until they restarted. | Reading, after the fault above; `TestHolderNumbersRiseThroughALossOfCommits` | The blocks that are left out are claimed too, for up to three more PUTs after a cold start. |
| No schedule of `TestEachHistoryShipsALogOfItsOwn` had a late DELETE of the log. Of its 2,928 DELETEs, 2,851 were sent with no fault in force, and only 35 could be late, each with a chance of 3% or 12%. So it had reached that path by luck. | Its seeds 1 to 250, at e30f069d | `TestNoHistoryTrimsWhatAnotherNeeds` trims while the faults last. About half of its schedules have a late DELETE. |
| Every reply had a flag that said whether its hold was early. A retry then differed from the first answer. | `TestThreeNodes/EveryCallOnEveryNode` | Only callers with a ticket are told. |
| W3's commit came after every write of the head, also where all answers wait. Each call there took two commits and a PUT, in turn. | Tests on one node timed out, on a disk that was very busy | There the next answer's decision notes it. |
| A listing asked one shard after another, and each busy shard made it wait for a write of its head. | Listings took seconds in the promise check; this cause was not confirmed there | Up to 32 shards are asked side by side, each for its share of the page. |

## With the store 20 ms away

1eaaa134 and bf87a74e ran in turn on 32 cores: `tidemark-lab bench --layers 200000 --working-set 20000 --rate 8000 --duration 15s --store-delay 20ms`.
A proxy in the benchmark's own process made the delay. No run had a miss or a violation. Times are in ms.

| Run | The cores waited for their host | Pin p99 | Add p99 | Publish p50 | The nodes' CPU for a reference |
|---|--:|--:|--:|--:|--:|
| Old 1 | 22 s | 36.9 | 44.5 | 116 | 1.23 |
| New 1, with tickets; without | 3 s | 45.3; 24.8 | 52.0; 32.3 | 237; 189 | 1.18; 1.18 |
| Old 2 | 20 s | 35.1 | 41.5 | 160 | 1.15 |
| New 2 | 28 s | 52.0; 23.4 | 59.1; 30.3 | 328; 184 | 1.20; 1.24 |
| Old 3 | 7 s | 26.1 | 33.3 | 127 | 1.13 |
| New 3 | 23 s | 50.2; 58.4 | 56.8; 69.1 | 260; 483 | 1.19; 1.21 |

The aim is a p99 within 10%, and a median at most 60 ms longer. **With tickets this misses both,** by the medians: a pin's p99 is 43% higher, and a publish takes 134 ms longer.
Without tickets it meets the first, and misses the second by 3 ms. But the store and its proxy took about 11 cores, and the runs of one version differ by a factor of two.

That miss was the benchmark's. The same command then ran with the delay inside a cheap store, against the nodes of 1eaaa134 and c42ebdf7 in turn. No run had a miss or a violation.

| Run | The cores waited for their host | Pin p99 | Add p99 | Publish p50 | The nodes' CPU for a reference |
|---|--:|--:|--:|--:|--:|
| Old 1 | 781 s | no result within 70 s | | | |
| New 1, with tickets; without | 13 s | 12.3; 12.4 | 13.3; 16.6 | 136; 137 | 1.24; 1.28 |
| Old 2 | 1 s | 12.2 | 18.7 | 81 | 1.23 |
| New 2 | 3 s | 11.9; 12.3 | 17.3; 16.9 | 135; 136 | 1.20; 1.31 |
| Old 3 | 3 s | 11.8 | 18.6 | 80 | 1.17 |
| New 3 | 1 s | 12.1; 11.9 | 16.0; 17.4 | 135; 135 | 1.22; 1.20 |

Both aims are met, with and without tickets. A pin's p99 is at most 3% higher, an add's is lower, and a publish takes 55 ms longer.
