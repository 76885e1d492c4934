# The torture test

The torture test runs real nodes under load, breaks them in many ways at once, and records every call and answer. A checker then compares that record with
[the guarantees](../../docs/reference/guarantees.md). [The outside audit](audit.md) is a second, independent check, and [the planted bugs](mutants.md) show that the checks can fail.

## Results

The latest runs shared one machine with 32 cores with other tests, at a load average of 280 to 580. **Ten of the 22 failed.** No record shows lost data or a wrong answer, but most of those ten
never reached the final read of every snapshot. The table has the last run of each shape before the test's own last correction.
After that, shape 10 ran once more at 9264d81, with 122 faults, 434,079 acknowledged calls and no violation.

| Commit | Shapes | Faults | Acknowledged calls | Violations or leaks |
|---|---|--:|--:|--:|
| ae2c972 | 1, 3 and 4 | 223 | 853,182 | 0 |
| Just before 41f0551 | 2, 11 and 12 | 443 | 1,773,991 | 0 |
| 41f0551 | 5, 6, 7, 8, 9 and 13 | 741 | 2,819,719 | 0 |
| 41f0551 | 10 | 108 | 346,342 | **1,** [a mistake of the test](../../journal/bugs/torture-took-an-empty-disk-for-refilled.md) |

Nine runs before those ran out of one of the test's three-minute limits: shapes 11 and 12 at 1bec781, shape 2 at ae2c972, and shapes 2, 7, 8, 10, 11 and 12 at b3d25c2, where we then stopped 7 and 10.
We examined three. In one, the median call took over a second, where it usually takes about 10 ms. Started again from their disks, those three clusters had settled or resumed within 33 seconds.
So we take them all for a lack of CPU, and ran those shapes again, unchanged but with a higher priority. They do show that settling after a crash, which goes one page at a time, can take minutes on a starved machine.

The rest of this section is about earlier commits. All thirteen shapes ran at 54b316c for their 10 minutes, on one machine with 32 cores and a load average of up to 330. The engineer who ran them had written some of the fixes.
**Four failed,** because the shards did not settle after a crash. Nothing was lost. [The cause](../../journal/bugs/a-slow-clock-kept-the-shards-from-settling.md) was fixed, and those four ran once more, unchanged.

| Commit | Shapes | Faults | Acknowledged calls | Violations or leaks |
|---|---|--:|--:|--:|
| 54b316c | 1, 4, 5, 7, 8, 9, 11, 12 and 13 | 1,158 | 4,286,123 | 0 |
| 54b316c | 2, 3, 6 and 10 | 280 | 878,234 | **1 in each** |
| d663158 | 2, 3, 6 and 10 | 489 | 1,734,050 | 0 |

These other long tests ran on the same busy machine.

| Commit | Test | Result |
|---|---|---|
| 5afa8e0 | `make power-cut`, `make renewal`, `make torture-agent` | Passed. |
| 5afa8e0 | `make hardship` | **`TestFullDisks` failed,** so the target's last command did not run. It passed once [its cause](../../journal/bugs/full-disks-paused-deletion-for-good.md) was fixed. |
| 5afa8e0 | `make audit` | **`TestAudit` ran out of its three minutes for clearing up,** at a load average of about 280. It was still making progress, and the only violation was the call that the deadline cut off. The rest passed. |
| 54b316c | The audit's forced starts, restore, reshaping, status and `attach` | **`TestForcedStartOfSomeShards` failed,** because it waited for [a refusal that had changed](../../journal/bugs/resuming-was-called-invalid-while-shards-settled.md). It passed once it asked for the new one. The rest passed. |
| 902e18d | `make ceph`, `make test-tutorial`, the last command of `make hardship`, and `make simulate SCHEDULES=20000` | Passed. |
| 902e18d | The audit's `TestForcedStart` and `TestForcedStartOfSomeShards` | **Both ran out of time** at a load average of 200. The 48 violations that were reported came from the last stock-taking, which the deadline cut off. |
| 1fa13fa | `make torture-agent` | Passed, with 289,407 steps, 1,472 faults and 161 upgrades. |

A reviewer who had not written the code made some earlier runs, once each, on one busy machine with 32 cores and a shared disk. They are shapes 1, 10 and 11 of `make torture`, with their usual seeds,
but for 5 minutes each in place of 10. None failed, and none is left out.

| Commit | Shape | Faults | Acknowledged calls | Violations or leaks |
|---|---|--:|--:|--:|
| ffa6397 | 1, the plain one | 74 | 327,697 | 0 |
| ffa6397 | 10, with TLS and a moving system clock | 81 | 306,679 | 0 |
| ffa6397 | 11, which loses a majority | 83 | 387,109 | 0 |
| cf67bd0 | 1 | 75 | 341,614 | 0 |
| cf67bd0 | 10 | 89 | 322,515 | 0 |
| cf67bd0 | 11 | 84 | 380,754 | 0 |

Shape 13, with failing syncs, ran twice for its 10 minutes on 5afa8e0. The first run, with 99 faults and 332,944 acknowledged calls, reported seven exits of the store, which had rightly refused to start while its syncs failed.
That was a mistake of the new fault, which now [allows that one exit](#how-it-works). The second had no violation in 61 faults and 328,440 calls. Nor had five minutes of only failing syncs and kills, with 39 faults.

Another such reviewer made the next runs earlier on 2027-01-05, on one machine with 32 cores and a load average of 15 to 480, with the disks in memory.
None failed, and none is left out. They are much shorter than those of `make torture`. A *shape* is one of the configurations that `make torture` runs.

| Commit | Run | Faults | Acknowledged calls | Violations or leaks |
|---|---|--:|--:|--:|
| fdf7971 | Shapes 3, 5 and 6 of `make torture`, 2 minutes each | 95 | 415,104 | 0 |
| 14e7c4d | The audit's `TestAudit` and `TestMainJob`, seed 2, 2 minutes each: 134,988 events | 98 | | 0 |
| a08c074 | Shapes 1, 2, 8, 10, 11 and 12, 3 minutes each, with six copies of the cluster | 296 | 1,275,903 | 0 |
| 5a61375 | The audit's `TestForcedStart` and `TestRestoredBackup`: 43,674 events, and two forced starts | 16 | | 0 |
| 5a61375 | The agent's `TestRandomWork`, 2 minutes: 175,683 steps | 318 | | 0 |
| 31cfe2e | Shapes 7 and 9, 4 minutes each | 111 | 497,757 | 0 |
| 2efba35 | `TestAudit` and `TestMainJob`, seed 1, 90 s each: 81,208 events | 65 | | 0 |
| 2f3e3ca | Shapes 8 and 12, 4 minutes each | 143 | 596,301 | 0 |
| 2f3e3ca | The audit's `TestForcedStartOfSomeShards`, seed 2: 72,609 events, and four forced starts | 9 | | 0 |
| 5c16591 | The same with seed 1: 74,610 events | 9 | | 0 |
| 5c16591 | Shapes 2 and 11, 4 minutes each | 115 | 622,352 | 0 |

**Reading the code found three faults that no run had found.** All repositories issued the same IDs, restart marks could be put back from a backup, and a copy of an agent's
directory relied on the original's holds. Each is fixed and has a test.

Only the audit's `TestTenants` uses volumes and the agent, and neither torture nor the audit uses a full bucket or a key prefix. Those promises rest on other tests. These runs did not assert P5.

The journal has [earlier and longer runs](../../journal/torture-runs.md), including those on separate machines with real power cuts. One run of the outside audit there missed P5.

## How it works

`tidemark-lab torture --seed 1 --duration 10m` makes one run, and `make torture` thirteen of different shapes: one over TLS, one with failing syncs, one with rebuilds that take tens of seconds, three that move the system clock, and two that lose a majority's disks. `make test` has a short one, a copy of the cluster, failing syncs, a late publish under a rule, the loss of a majority, and three failures that must be routine: a retry 90 s late, a failover during mark and sweep, and lost replies to DELETEs on a deep chain. `make hardship` has the tests of full disks, overload, pauses and future tokens. [The journal](../../journal/torture.md) says what the runs have found.

**The cluster** is real processes, each behind a proxy. Its periods are short, so that all its background work happens: replicas are replaced after 10 s, tokens expire after 30 s, ownership records are written every 2 s, and the pauses between full marks and between bucket scans are 2 s and 5 s.

**The workload** checkpoints, restores, forks and deletes. It races for dying chains, makes parents so popular that their children cross shards, builds 60-deep chains, abandons uploads and finishes them late, and retries up to 90 s later. Each attempt goes to any node, and is recorded.

**The faults** overlap, in storms of 45 s. `tidemark-lab torture --help` lists them. Nodes are killed, frozen and stopped cleanly, all at once too; partitioned, one way too, silently or with resets; given old, empty and bit-flipped disks; added, and lost for good. Clocks jump by up to ten years, both ways. Calls are lost, repeated and delayed, by a real 90 s too, while the replicas' streams are stalled, broken and slowed. The store answers 503, loses replies, applies PUTs and DELETEs late, fails single keys of a batch, cuts listings short, repeats old listings, freezes and dies. It tells nodes that layers, ownership records and markers do not exist. No seal of an uploaded chain may be refused because of that.

After each storm the cluster must serve and get back its replicas (`P6 recovers`). Every shard must also own the bucket and collect, with no missing layer and no object unaccounted for (`P6 needs no operator`). There is one exception. If a second disk was damaged before the first had been refilled, a shard cannot know that it has lost nothing, and pauses its deletion. The test then runs `gc resume` and nothing else, and all other rules hold as ever.

**The system clock.** With `--system-clock` the nodes are built with a `time.Now` that the test can move, so their requests, their URLs and their checks of certificates have the wrong time too. It is moved by up to ten years, on one node or all, and always set right again. That is so with `--secure` too, where it goes beyond the validity of the certificates. In these runs a host asks again if its URLs are off by more than 11 minutes, and the report counts that as `untimely`.

**Failing syncs.** With `--failing-syncs`, between 0.2% and all of the syncs of some nodes, or of a store, fail with `EIO`. A seccomp filter in `tidemark-lab` does that, so it needs no root. One fault lets a node fall behind, and brings it back while the others cannot sync.
Another fails every sync of every node, and no pin may be confirmed meanwhile (`P1 saved`). None of them excuses a forced start or the exit of a node. A store may refuse to start while its syncs fail, and is restarted afterwards, as its error asks. What was written stays in the page cache, so the promise check's configuration `syncs` also cuts the power afterwards.

**A copy of the cluster.** The fault `clone` copies every node's disk, while the nodes are frozen or after all have been killed or stopped. It runs the copy against the same buckets while the original works, and tries to delete every snapshot and fence every host there. Two times in three the copy is shown the ownership records as they were, so that it grants and condemns. It may never send the DELETE of a layer (`P1 a copy deletes nothing`), and the original must need no operator. The copy runs in a network namespace, so this fault needs root, and is left out without it. It happens between storms, and not on PostgreSQL.

**The loss of a majority.** With `--lose-majority`, after a third of the storms a bare majority works alone for some seconds, and its disks are then emptied. The test follows [the runbook](../../docs/how-to/operations.md#a-majority-is-lost) with the real commands. With an even seed it recovers without the lost nodes, and with an odd one they first come back empty. A new workload starts once the shards have recovered. The second third of the storms comes before the resume, and the last after it. The calls before and after the loss are judged apart, each by all the rules, and three rules span it:

- `P1 survives a recovery`: each snapshot, and each hold that was shipped, is listed, and keeps its bytes, after the resume too. No registration, deletion, fence or shipped release is undone.
- `P2 stays until the resume`: no byte of any other snapshot or hold goes before the resume.
- `P6 unique IDs`: no ID of a layer, snapshot, hold or holder is issued again.

The first workload's hosts do not retry across the loss, and all shards lose their majority together. [The audit](audit.md) covers both of the other cases.

The other faults go up to the limits above and not past them:

- At most a minority of disks is damaged at a time: one node's, or two if every shard has five running voters.
- Damage counts until every shard has committed a write that was sent after it. A flipped bit also counts for as long as its file exists.
- A node is lost for good only when every replica is running. No other is restarted until no shard lists it. One founder always stays.
- A node that exits is restarted. That is a failure, unless its disk was damaged and it is the first or second exit since.

**The checker** reads the record after the run, and imports no part of the product. A failure leaves `report.txt`, with the command, each kind of violation with the events behind it, and the faults; the record and the nodes' logs and disks stay beside it. `tidemark-lab torture --judge DIR` checks a record again. A run also fails if it did not finish its final read of every snapshot, or if it was meant to make faults and made none. A seed fixes the order of the faults and their choices, but not their timing against real processes, so a failure may take several runs to come back.

**On separate machines,** `tidemark-lab torture --cluster FILE` runs the same workload and checker against a new cluster, and you make the faults. With no proxy at the store, DELETEs are not recorded, so `P4 leaves first` is not checked, and an early deletion shows only through answers, reads and that final read.

## What it leaves out

Torture does **not** show P5 or any other speed, a mark over 200 million rows (its test has 20,000), or the operator's override (`TestForceStart` does, in one process). It cannot lose or repeat a single Raft message, only stall, slow or break their streams. A killed process loses nothing that it had written, synced or not, so power cuts are tested only by a run with `--cluster` on machines where somebody cuts the power.
