# Earlier runs of the audit

These are the runs of [the outside audit](evidence/audit.md) before its latest, the failed ones included.

## When the agent, the tenants and Ceph were added

Each run was made once, with seed 1, on one machine of 32 cores that other work kept at a load average of about 30 to 700. The commits that are marked with * were rebased afterwards.

| Commit | Test | Store | Disks | Faults for | Events | Violations of 49 rules |
|---|---|---|---|--:|--:|---|
| d417fb5* | `Tenants` | Local | Shared | 3 min | 21,297 | 0 |
| d417fb5* | `MainJob`, at 200 jobs/s | Local | Shared | 3 min | 80,714 | **2, out of time** |
| 259cfb1* | `MainJob`, at 200 jobs/s | Local | Shared | 3 min | 183,356 | **15, out of time** |
| 259cfb1* | `MainJob`, at 100 jobs/s | Ceph | Shared | 3 min | 86,698 | **72, out of time** |
| 259cfb1* | `Audit` | Local | Shared | 3 min | 12,370 | 0 |
| 259cfb1* | `Tenants` | Ceph | Shared | 3 min | 13,950 | 0 |
| 259cfb1* | `Audit` | Ceph | Shared | 2 min | 77,486 | 0 |
| 2dfa63d* | `MainJob`, at 100 jobs/s | Ceph | Memory | 3 min | 126,634 | 0 |
| 2dfa63d* | `MainJob`, at 200 jobs/s, with `-calm 30s` | Local | Memory | 3 min | 293,481 | 0. p99 was 11 ms for `Pin` and 13 ms for `AddLayers`. |
| 2dfa63d* | `Attach`, `RestoredBackup`, `Reshaping`, `Status`, `StuckKeys`, both `Trespass`, and `…LosesASilentHost` | Local | Memory | 30 s or less | 49,498 | 0 |
| 2dfa63d* | The seven other tests of forced starts | Local | Memory | | 247,064 | 11, [the audit's own](evidence/audit.md#corrections-to-the-audit) |
| f866af6 | All eight, corrected | Local | Memory | | 227,903 | 0 |
| f866af6 | `Tenants` | Local | Memory | 3 min | 31,893 | 0 |
| f866af6 | `MainJob`, at 100 jobs/s, on PostgreSQL | Local | Memory | 2 min | 87,262 | 0 |

**Three runs of `TestMainJob` failed, because they used up their patience.** `lab/probe` timed a sync of the shared disk at 110 to 230 ms in a typical second during all three. No other rule broke in them, but they never came to the final checks.
In the first, the checks had begun when time ran out. In the second, 15 of 98 chains of 60 had not been seen to go within three minutes of the last fault, and the others had gone one after another. In the third, Ceph stopped answering
anybody two minutes before the end, for a reason that is not known. The first two showed [a real weakness](failure-detector.md#slow-disks-never-finished-a-handover): on such disks a handover nearly always failed, and was tried again at once. That is fixed.
The later runs have their disks in memory, so they do not show that the fix would have saved those two.

**The set-up for [separate machines](#on-separate-machines) was rehearsed twice on that machine,** in seven network namespaces: two clients, a store and four nodes, with TLS and grants. `TestMainJob` ran at 250 jobs a second beside `TestTenants`,
for 7 minutes of faults. Those were 13 kills that stood for power cuts, 6 partitions, 2 freezes, an emptied disk and a node lost for good.

| Commit | Disks | Events of `MainJob` and `Tenants` | Violations | p99 of `Pin` and `AddLayers` in the calm |
|---|---|--:|---|---|
| d417fb5* | Shared | 548,989 and 28,080 | **2 of P5** | 139 and 138 ms |
| 5b59861 | Memory | 1,234,973 and 105,523 | 0 | 29 and 36 ms |

The first missed P5 at a load average of about 300. The probes saw the stalls of only 127 of its 1,834 slow grants, so **that miss is not shown to be the machine's.**

## On separate machines

**At cc98723** it ran for 10 minutes at 500 jobs a second, against five nodes, a spare and a store, each on its own machine. There were 22 faults, many
overlapping: 11 power cuts that dropped unsynced writes (four of the store, and one of all five nodes at once), four partitions (one of them one way), three slow disks, two freezes,
a lossy link, and a machine destroyed. It checked 2,441,295 events against 32 rules, and found **no violation and no leak**. In the calm afterwards, p99 was
13 ms for `Pin` and 20 ms for `AddLayers`. The client and checker were the reviewer's; an author chose the faults. The security, `attach` and reshaping tests ran on one machine only.

**At d952e31 and 93f037f** the reviewer chose the faults too. The nodes had two cores each, `replace_after` was 15 s, and processors differed between machines. Power cuts dropped unsynced writes, of nodes and of the store. Freezes, partitions and power cuts also came while replicas were being replaced.

| Commit | Load | Nodes | Faults | Checked | Violations |
|---|---|---|---|--:|---|
| d952e31 | `MainJob`, 8 min at 600 jobs/s, with `rebuild_kib = 1024`, so 24 rebuilds or more | 5, and 2 spares | 11 power cuts (one of five nodes at once), 4 partitions, 2 machines destroyed, an emptied disk, 2 slow disks, a freeze, a lossy link | 2,209,317 events | 2 of P5. 267 of `nothing else fails`, [the client's own](evidence/audit.md#corrections-to-the-audit) |
| 93f037f | `MainJob`, 5 min at 600 jobs/s | 5, and a spare | 8 power cuts (one of four nodes at once), 3 partitions, a machine destroyed, an emptied disk, a slow disk, a freeze, a lossy link | 1,664,152 events | 2 of P5 |
| 93f037f | `tidemark-lab bench`, with its own checks: 3 min at 1,500/s on 3 million rows | 4, and a spare | 5 power cuts, a partition, a machine destroyed, an emptied disk, a freeze | 633,895 requests | 0 |

No other rule broke, and nothing leaked. **P5 was missed in the calm after both runs of `MainJob`.** In the first, p99 was 816 ms for `Pin` and 850 ms for `AddLayers`; `rebuild_kib` also has a replica flush its rows every 300 entries. In the second it was 58 ms and 77 ms, with the nodes' processors 72 to 84% busy. Those are the likely causes. That is not shown, and no run was made at a lower rate.

Those two runs forwarded 17,204 and 13,579 children. In 56% and 68% of the loads that shards reported, the backlog was 4 or more, so the rule for busy shards was in force. After the third run `fsck` was clean on three shards. The fourth changed its leader, began again, and had not finished when the command was ended after 40 s. That may have been [a hang](sdk-retries.md) that has since been fixed.

A run at 2e88e25 was abandoned after 140 s, with no verdict, when its reviewer found a bug by other means.

**At 7997535** `MainJob` ran once, for 6 minutes at 500 jobs a second, with six shards on six nodes of four cores. The reviewer chose 17 faults: 9 power cuts (two of the store, and one of five nodes at once), four partitions, a slow disk, a freeze, a lossy link, and a machine destroyed.
It checked 1,246,614 events, with 12,217 forwarded children, and found **no violation and no leak. P5 held:** in the calm, p99 was 8.7 ms for `Pin`, 14 ms for `AddLayers` and 0.9 s until a chain of 60 was gone, with the nodes' processors 27 to 34% busy. That fits the likely cause of the two misses above, and does not undo them.

**That run did not heal by itself.** A shard's leader lost power 18 s after another of its replicas was destroyed, just as the replacement was added. The shard then waited at [the start gate](../docs/internals/replication.md#the-start-gate), as documented, for nearly 7 minutes, until the reviewer
brought the destroyed node back with an empty disk. Nothing was forced. So the last 8 faults met a lighter load, and 91,285 of the 180,000 jobs were left out. No run on separate machines was made at 0aa3fe8 or 001997c.

**At 7aed4f9** another reviewer made two runs, once each, and chose the faults. Each had a new cluster with six shards on four nodes of three cores, a store of two and a client of three. There was no TLS, and `replace_after` was 15 s.
Traffic went through tunnels that use the machines' own cores.

| Load | Faults | Checked, by 38 rules | Violations |
|---|---|---|---|
| `MainJob`, 3 min at 250 jobs/s, and `-calm 30s` | 10 power cuts (three of the store, one of two nodes at once, and one of all four a second before the store's), 4 partitions (one of them one way), 2 freezes, a slow disk, an emptied disk, a lossy link | 488,337 events, with 4,715 forwarded children | **2 of P5** |
| `ForcedStartElsewhere`, at 200 jobs/s with `-forced 25s`; 2 min in all | A power cut of one node, and 10 s later of two more. Shards 0 and 4 were forced from the first, which lost power again 3 s later. Then all three returned with their disks. | 138,107 events, with 2,283 forwarded children | 0 |

No other rule broke, nothing leaked, and both clusters healed by themselves. Under the faults, 7,859 of 45,000 jobs were left out of the first run, and 5,358 were left out of the second.

**The first run failed, because it missed P5.** In the calm, p99 was 353 ms for `Pin` and 179 ms for `AddLayers`, where the limit is 50 ms. A chain of 60 was gone in 1.6 s, and no job was left out. The nodes' processors were 34 to 56% busy.
The miss is one stall of 0.6 s, 6 s into the calm, in which the client went on starting calls and got no answer from any shard, or from the store. Reads of the store do not pass through a node, and no node logged anything then.
So the likely cause is the client's machine or its network. That is not shown, and the run was not repeated. Without the calls that began in the 0.8 s around the stall, p99 is 18 ms and 28 ms; that is a diagnosis, and no pass.
As a control, an author ran a plain UDP echo with light load and no Tidemark between four such machines for 8 minutes. It saw no silence of 100 ms, so it **did not** confirm that cause.

**The forced start lost real writes:** the logs that were given up were about 2,400 and 2,000 entries longer. It outlasted the power cut, and the other four shards started by themselves when their replicas returned. Settling dropped 245 snapshots, on all six shards, and 52 names.
No machine was destroyed in these runs, and no fault came once the shards could reach each other to settle. Shorter rehearsals of both on one machine, with kills for power cuts, had no violation in 226,575 and 75,204 events.

## On one machine, up to 7aed4f9

The last of these commits is 7aed4f9. The runs below were on one busy machine, with the disks in memory. Those [on separate machines](#on-separate-machines) are above.

References are acknowledged pins, publishes and `AddLayers`. The storms leave few moments in which nothing is down, so up to three jobs in five were left out.

| Commit | Test | Engine | Seed | Faults for | Faults | References | Events | Violations |
|---|---|---|--:|--:|--:|--:|--:|--:|
| 714df69 | `MainJob` | Raft | 4 | 2 min | 41 | 37,483 | 238,822 | 0 |
| 714df69 | `MainJob` | PostgreSQL | 3 | 90 s | 38 | 22,937 | 138,462 | 0 |
| ff87e69 | `MainJob` | Raft | 5 | 7 min | 139 | 128,665 | 850,492 | 2, of P5; see below |
| ff87e69 | `Audit` | Raft | 6 | 4 min | 89 | | 96,553 | 0 |
| ff87e69 | `Attach` | Raft | 6 | 1 min | 26 | | 947 | 0 |
| ff87e69 | `Reshaping` | Raft | 2 | all its steps | 25 | 11,666 | 73,136 | 0 |
| ff87e69 | `Status` | Raft | | | | | 88 | 0 |
| 33bcc25 | `MainJob` | Raft | 7 | 3 min | 60 | 34,431 | 218,336 | 0 |
| 33bcc25 | `Reshaping` | Raft | 3 | all its steps | 34 | 9,905 | 60,956 | 0 |
| 33bcc25 | `RestoredBackup` | Raft | 3 | 20 s | 9 | | 262 | 0 |
| 33bcc25 | `Trespass` | Raft | | | | | 2,006 | 0 |
| 33bcc25 | `Status` | PostgreSQL | | | | | 67 | 0 |
| 714df69 | `Trespass` | PostgreSQL | | | | | 2,012 | 0 |
| cc98723 | `MainJob` | Raft | 1 | 8 min | 157 | 16,164 | 105,177 | 0, on a spoiled binary; see below |
| cc98723 | `Audit` | Raft | 1 | 8 min | 149 | | 248,358 | 3, from the spoiled binary |
| cc98723 | `MainJob` | Raft | 1 | 8 min | 166 | 17,109 | 107,295 | 0 |
| cc98723 | `Audit` | Raft | 1 | 8 min | 173 | | 543,401 | 0 |
| cc98723 | `MainJob`, with `-calm` | Raft | 1 | 1 min | 21 | 21,298 | 131,331 | 0 |
| cc98723 | `Attach`, `Reshaping`, `RestoredBackup`, `Status`, `Trespass` | Raft | 1 | as long as each allows | 58 | 3,415 | 25,232 | 0 |
| cc98723 | `Status`, `Trespass` | PostgreSQL | | | | | 2,101 | 0 |
| ba31c75 | `MainJob` | Raft | 1 | 8 min | 162 | 16,698 | 106,387 | 0 |
| ba31c75 | `Audit` | Raft | 1 | 8 min | 155 | | 359,317 | 0 |
| ba31c75 | `Attach`, `Reshaping`, `RestoredBackup`, `Status`, `Trespass` | Raft | 1 | as long as each allows | 57 | 3,629 | 26,193 | 0 |
| d952e31 | `MainJob` | Raft | 1 | 10 min | 193 | 110,075 | 689,705 | 0 |
| d952e31 | `Audit` | Raft | 1 | 10 min | 217 | | 686,649 | 0 |
| d952e31 | `Attach`, `Reshaping`, `RestoredBackup`, `Status`, `Trespass` | Raft | 1 | as long as each allows | 54 | 14,898 | 94,802 | 0 |
| d952e31 | `ForcedStart`, as first written | Raft | 1 | 30 s | 7 | | 29,003 | 16; see the findings and the corrections |
| d952e31 | `ForcedStartOfAParentsShard` | Raft | | | | | 43 | **2** |
| 93f037f | `MainJob` | Raft | 1 | 8 min | 151 | 88,115 | 566,760 | 0 |
| 93f037f | `Audit` | Raft | 1 | 6 min | 123 | | 333,151 | 0 |
| 93f037f | `Attach`, `Reshaping`, `RestoredBackup`, `Status`, `Trespass` | Raft | 1 | as long as each allows | 57 | 16,636 | 105,163 | 0 |
| 93f037f | `ForcedStart` | Raft | 1 | 30 s | 6 | | 29,581 | 0 |
| 93f037f | `ForcedStartOfAParentsShard` | Raft | | | | | 42 | **2** |
| 2e88e25 | `ForcedStartThatLosesASeal` | Raft | | | | | 110 | **3** |
| 7997535 | `ForcedStart` | Raft | 1 | 15 s | 4 | | 5,387 | 0 |
| 7997535 | `ForcedStartThatLosesAHost` | Raft | | | | | 35 | **1** |
| 0aa3fe8 | `MainJob` | Raft | 1 | 5 min | 98 | 58,004 | 369,834 | 0 |
| 0aa3fe8 | `Audit` | Raft | 1 | 5 min | 99 | | 270,624 | 0 |
| 0aa3fe8 | `Attach`, `Reshaping`, `RestoredBackup`, `Status`, `Trespass` | Raft | 1 | as long as each allows | 58 | 17,159 | 109,387 | 0 |
| 0aa3fe8 | `ForcedStart` | Raft | 1 | 1 min | 12 | | 63,061 | 0 |
| 0aa3fe8 | `…OfAParentsShard`, `…LosesASeal`, `…LosesAHost` | Raft | | | | | 192 | 3, [the tests' own](evidence/audit.md#corrections-to-the-audit) |
| 0aa3fe8 | The same three, corrected | Raft | | | | | 172 | 0 |
| 0aa3fe8 | `ForcedStartThatLosesASilentHost` | Raft | | | | | | **Fails** |
| 001997c | `MainJob`, twice | Raft | 1 | 2 min each | 77 | 46,577 | 297,997 | 0 |
| 001997c | `Audit` | Raft | 1 | 2 min | 44 | | 115,189 | 0 |
| 001997c | `Attach`, `Reshaping`, `RestoredBackup`, `Status`, `Trespass` | Raft | 1 | as long as each allows | 58 | 18,624 | 121,234 | 0 |
| 001997c | `ForcedStart` | Raft | 1 | 30 s | 7 | | 8,502 | 0 |
| 001997c | `…OfAParentsShard`, `…LosesASeal`, `…LosesAHost` | Raft | | | | | 197 | 0 |
| 001997c | `ForcedStartThatLosesASilentHost` | Raft | | | | | | Passes |
| c14b5df | `ForcedStart`, at 100 jobs/s | Raft | 1 | 2 forced starts | | | 68,148 | 0 |
| c14b5df | `…OfSomeShards`, at 80 to 200 jobs/s; seed 3 with a token window of 10 s | Raft | 1 to 4 | 3 to 5 min each | | | 748,049 | 0 |
| c14b5df | `…Elsewhere`, two shards of four, on one machine | Raft | | 1 forced start | | | 92,497 | 0 |
| 668fa2c | `…AndNewShards` | Raft | | | | | 3,591 | **1**, and a call that the end of the patience cut off |
| 668fa2c | The other local tests of forced starts, `RestoredBackup`, `MainJob`, `Audit` | Raft | 1 | the defaults | | | | 0 |
| 7aed4f9 | `MainJob`, with `-calm` | Raft | 1 | 1 min | 21 | 21,054 | 129,011 | 0 |
| 7aed4f9 | `MainJob` | Raft | 1 | 10 min | 182 | 103,105 | 673,379 | 0 |
| 7aed4f9 | `MainJob` | PostgreSQL | 1 | 10 min | 279 | 122,237 | 767,855 | 0 |
| 7aed4f9 | `Audit` | Raft | 1 | 10 min | 199 | | 480,210 | 0 |
| 7aed4f9 | `Attach`, `Reshaping`, `RestoredBackup`, `Status`, `StuckKeys`, `Trespass` | Raft | 1 | as long as each allows | 55 | 15,522 | 102,166 | 0 |
| 7aed4f9 | `ForcedStart` | Raft | 1 | 2 forced starts | 18 | 39,833 | 286,114 | 0 |
| 7aed4f9 | `…OfSomeShards` | Raft | 1 | 7 forced starts, in 10 min | 15 | 172,983 | 989,353 | 0 |
| 7aed4f9 | The six staged tests of forced starts | Raft | 1 | | | 137 | 1,959 | 0 |

At 7aed4f9 each test ran once, with the options of `make audit`, from binaries that were built once. They shared 24 cores with torture and the simulation, at a load average of up to 230.
Only the run with `-calm` came before that, as was decided beforehand. **P5 held in it:** at 200 jobs a second, p99 was 3.5 ms for `Pin`, 5.1 ms for `AddLayers`, and 0.2 s until a chain of 60 was gone.
A light test of somebody else's ran on other cores meanwhile. `TestEveryRuleCanFail` passed too. `…Elsewhere` needs a cluster, and was skipped. [guarantees.md](evidence/torture.md#results) has the other runs.

At 001997c the tests ran in groups, side by side, and P5 was not asserted. One group had too little time for all its tests, and reached its 8-minute limit when `Status` had run for 28 s, with no verdict on it. `Status` (33 s) and `Trespass` had been started apart for that reason, and so had a second `MainJob` and `Reshaping`. Both runs of `Reshaping` passed; the table has the first.

**The spoiled binary was the reviewer's mistake.** All tests of a checkout run `bin/test/tidemark`. Two minutes into those two runs, another test rebuilt it with a bug planted in the PostgreSQL engine. In that second three commands could not start (`text file busy`), which broke `nothing else fails`. No other rule broke. Both were run once more, with the same options. Plant bugs in a checkout of their own.

**P5 held in two of the three earlier runs above that asserted it.** At cc98723, at 200 jobs a second on an idle machine, p99 was 4.6 ms for `Pin`, 6.1 ms for `AddLayers`, and 0.2 s until a chain of 60 was gone. With seed 4, at 300 jobs a second, p99 was 13 ms for `Pin`, 12 ms for `AddLayers`, and 0.4 s until a chain of 60 was gone. With seed 5, at 400, it was 145 ms, 160 ms and 1.8 s. Other work had the load average near 200 on 32 cores then, which is the likely cause. That is not shown, and the run was not repeated.

The first reviewer's runs were of `TestAudit` alone, and broke no promise:

| Commit | Engine | Seed | Faults for | Faults | Events | Tries with no answer |
|---|---|--:|--:|--:|--:|--:|
| Between 8e5663f and efeb8b1, before a rebase | Raft | 2 | 3 min | 64 | 104,408 | 12,651 |
| 1fcf9b1, before a rebase | PostgreSQL | 3 | 2 min | 55 | 62,696 | 13,652 |
| d8288f5 | Raft | 4 | 4 min | 89 | 296,523 | 32,815 |
| 7fc8ff8, whose code differs by one fix to the CLI | Raft | 5 | 1 min | 30 | 59,750 | 9,915 |
