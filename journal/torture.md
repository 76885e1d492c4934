# The torture test

Written by a tester who did not write the system, from its specification and the API. `docs/reference/guarantees.md` says what it checks.

## How the checker works, and why

A general linearizability check does not scale to this record: a popular parent has tens of thousands of operations, and a chain ties objects together. Two observations made it small.

- **Everything only moves forward** (open, sealed, gone; active, released). For such an object, of all the answers that say the same thing, two imply the rest: the first to end and the last to start. So each object keeps a handful of operations, and Porcupine checks each object by itself.
- **A condemned layer never lives again.** So a layer is needed from its birth until the last moment at which any reference to it or a descendant was certainly in force: until the release, deletion or fence was first *sent*. Any sign of its death before that is a violation, even a DELETE that the store refused. This needs no search, and does not depend on a reader being there at the right time.

The workload repeats every request until it is answered, also after its host has crashed. That leaves the audit no open outcomes, so it can demand that the bucket is *exactly* the reachable layers.

For the limit "one disk must survive", the test does not ask the engine whether a replica has caught up. It waits for a new write on every shard, which implies that a majority has all earlier ones. That is sooner than the engine's own "ready", and so harsher.

Judging a record of 252,000 attempts took 5 s and 245 MB.

## That it can fail

- 56 spoiled records, at least one for each rule (`TestEveryRuleCanFail`), and 11 legal ones that look suspicious.
- A scratch build whose replicas skip the start gate when there is no leader: `--seed 1 --duration 60s --rate 30 --faults amnesia,kill` reported 177 violations of 8 rules. The first was a token that made a second hold.

## Bugs that it found

| | Run | What happened |
|---|---|---|
| T1 | Seeds 12 to 15, 5 minutes each, on a saturated disk | The local store exited with "too many open files". Its shared `syncfs` waited for other programs' dirty pages, no PUT finished for 90 s, and each abandoned PUT kept its socket and file. |
| T2 | Seed 14, `--replicas 5 --spares 3 --rate 80 --gap 2s` | With fewer nodes than the wanted replicas, a voter that was lost for good was never removed. The shard stayed at three live voters of four, where any restart would stop it. |
| T3 | `TestFailoverDuringMarkAndSweep` (seed 1), with the race detector on two busy cores | Each full mark queued all garbage again. With a sweep slower than the marks, the queue grew to 90,842 proposals for 3,156 layers, deletion fell to about 9 a second, and the audit failed. |
| T4 | Seed 31, `--duration 60s --gap 2s --faults lose-messages,repeat-messages,delay-messages,lag,kill,freeze,partition`, at load 77 | Three minutes after healing, a follower 2,700 entries behind had not gained one, and its shard had gone from term 15 to 102. At each of its heartbeats the leader read the whole backlog from its log, which took 96 ms when timed afterwards, twice a heartbeat. It fell silent and was deposed before it had found where the logs parted. Reads now stop after 10 ms. Started from that run's disks on one core, the follower had not moved after 15 s without the fix, and had caught up in 12 s with it. An engine test with 30,000 batched entries did not show it. |

All three were fixed in the system, and then run again with the same options:

- **T1 and T2.** On 1d93018, seed 12 (126 faults, 154,127 acknowledged calls) and seed 14 (133 faults, 147,171) were clean. The disk was not saturated this time, so for T1 the proof is the store's own `TestMoreUploadsThanFileDescriptors`. Seeds 13 and 15 were not run again.
- **T3.** On 4325dac the test passed with the race detector on two cores, in 360 s. Deletion held at about 60 a second to the end; with no race detector the whole test takes 28 s. I had first blamed that rate on the copies too, and was wrong.

Two things were slow but broke no promise. A lost DELETE reply cost a chain about 3 s, so 60 layers with half their replies lost took about 170 s (the whole test went from 184 s to 137 s once a failed batch got a quick second try). And with two live voters, handing over the lead failed three times running (seed 14).

## Corrections to the test

1. **The operator's host died at the start.** Its context was that of the start-up, which ends. So the four long-lived templates were never built, and the audit did not pin and read the snapshots that were left (it did compare them with the bucket). I saw it while changing that code, not from a failure. The operator now lives for the whole run, and an audit that cannot pin a snapshot is a violation. This is stricter. No run from before it counts as evidence.
2. **`make test` runs the five cluster tests without the race detector.** With it, on two busy cores, the short run took 215 s and the deep chain 305 s, which does not fit. The tests themselves are the same, and `make hardship` runs them with it. T3 showed only with the race detector, so its fix was checked that way.
3. **The audit lists concurrently, and its admin calls time out.** On separate machines, with one destroyed, each call sent to that one took 3 s, and the audit over five minutes. The calls and the checks are the same.

One first attempt with the race detector, on two cores of a machine at load 150, I stopped after five minutes with no verdict. Almost no call was being answered.

## Found on other machines

**Seed 3 at 4d65c0f: a store could not restart**, because an outgoing connection had taken its port.
A local cluster picked "free" ports below 32768 to stay clear of those, and that machine's range for
outgoing connections began at 16384. It now reads the range from the kernel. No answer was wrong.

## The review of changed tests

By a reviewer who wrote neither the tests nor the changes.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| The simulation's oracle exempts the robbed layer (54353c2) | Yes. Seed 98468 fails with the old oracle and passes with the new. The layer is sealed, so aborting its leftover upload is right. | Yes. Only a sealed layer is robbed, and a DELETE for it still fails the run. |
| The operator's host, more shards and stores (10d954c; correction 1) | Yes, it checked less than it said. | Stricter. A new shard that never serves fails the recovery. |
| Time limits and concurrency in the audit (1cd9bf8, 0e54fcc) | Yes, by reading: one call to a lost machine could use up the whole patience. | Yes. The same calls are made, the overall limits are the same, and a call that never succeeds is a violation. |
| No race detector on torture in `make test` (6a7c4f2; correction 2) | No, only slow. | **Weaker**, as the run had moved behind a target that needs root. It is now `make race-torture`, which does not. `make test` still lacks it. |
| `TestANodeJoinsBehindAProxy` speaks h2c (0539bcf) | Yes. Behind the old proxy the node never gets ready. That is a real demand on proxies, which no document stated; `docs/internals/replication.md` now does. | Yes, the assertions are the same. |
| The SDK's frozen, deposed and swallowed tests (d0fb0c6) | By their author's account two could not fail, because the third rule rescued the call. The new ones do fail without their rule. | **Weaker** in two ways: the call no longer had to succeed, nor to go to the new leader. `TestACallThatWasCutShortIsFinished` restores both. |
| Placement lets five voters fall to three (094807d) | It encoded the policy that T2 showed to be wrong. | Yes: no working voter may go, and the full number must be reached in the end. It now also requires that no lost voter is left. |

## The trunk

Once calls between nodes shared a stream, the proxy could no longer lose, repeat or delay them. It now reads the trunk's frames. A late or repeated call is delivered on a trunk of its own, so it outlives its sender's. A lost one gets an empty reply, or one time in twenty breaks its trunk. Plain calls are still made while a trunk is dialled, and by two thirds of the workload's attempts. `TestCallsSuffer` shows each mishap on both ways.

The trunk's first unit tests failed on these, which are all fixed:

- A panic in a handler ended the process, where `net/http` survives it.
- A call went on at the node after its caller had given up. So the SDK's retries would have added to an overload, and not replaced one another.
- A connection that a proxy accepted and then dropped or ignored was used, and failed its calls, in place of the plain way.
- A dead trunk was not noticed if its callers gave up between two ticks.

By reading: an error that quoted a large request ended the trunk for all its calls, and trunks outlived the node's server. The same review found that a pin's chain, read outside the order, came back empty and without an error if its head had become a stray meanwhile.

## The second review

By the auditor ([docs/evidence/audit.md](evidence/audit.md)), who wrote neither these tests nor the changes, on 503ccc3.

| Change | Verdict |
|---|---|
| The proxy makes mishaps befall a trunk's frames (a2e0e13) | **Stricter.** `TestCallsSuffer` has the same assertions, now on both ways, and a late call's reply still passes through cuts. With counters added, a 30 s run (seed 5) carried 5,821 calls on trunks, of all eight methods; it lost 550 frames, and 164 late or repeated calls were answered by a node. |
| A third of the workload's attempts use a trunk (a2e0e13) | **As strict.** That client sends each call once, a garbled reply counts as no answer, and the checker did not change. But it falls back to plain calls in silence, and no torture run requires that a trunk was used. |
| The additions to the SDK's and the placement tests (fae5e80) | **Stricter**, by reading. They only add assertions. |
| Torture on PostgreSQL (0ca6e2f) | **As strict** for Raft, by reading: its deck of faults is the same. |
| `RequestsOnTheirWay` keeps its own copy of the late request's body | **As strict.** No assertion changed, and the late request must still get a 200. With `journalsOnlyGrants` planted it failed 3 times of 3, and without it passed 3 of 3. |
| `LeaderDiesWhileFencing` | The version before its author's fix was never committed, so only the result can be judged. **It is sound:** with `fenceNotResumed` planted it failed 3 times of 3, and without it passed 3 of 3, with 7, 58 and 57 fences left unfinished. It would also pass if none were left, and only one bystander's holds are checked, not those of holders whose fence was lost. |

## Found by the first whole run of `.ci/run`

`TestAnOldDiskDoesNotElectItself` failed at 503ccc3, on a busy disk. It raises `replicas` from 1 to 3 on one node, and then restarts that node. I first guessed that the restart had outlasted `replace_after`, but that is two minutes. The wanted number of replicas was the highest on any *live* node, so it fell back to 1, and the leader began to remove voters within a second. Any rolling raise could do that to a real cluster.

A silent node's last setting now counts until it is replaced. The test is unchanged. With 5 s added to its restart, it failed without the fix (three voters became one) and passed with it. `TestASilentNodeStillWantsItsReplicas` keeps the case. A leader that has itself restarted, and never heard the silent node, still does not know its setting.

## The long rounds

Up to d8288f5, each seed ran for ten minutes on an 8-core machine of its own. The last two rounds were run by a
reviewer, with all seeds and the audit on one machine and the disks in memory. At cc98723 its load was over 300 on 32 cores.

| Commit | Seeds | Result |
|---|---|---|
| 65b74a0 | 1–6 | Seed 4 kept a lost voter for ever, as seed 14 had; fixed. The others were clean, under a test that was later found too weak. |
| 4d65c0f | 1–6 | Seed 3 hit the port clash above; fixed. The others were clean. |
| 9c19124, after the work on speed | 1–7 | Clean: 1,179 faults, 4.2 million acknowledged calls. |
| d8288f5 | 1–8 | Clean: 1,338 faults, 4.8 million. |
| cc98723 | 1–10 | Clean: 1,577 faults, 5.6 million. |
| ba31c75 | 2, 8, 9, 10 | Clean: 558 faults, 2.0 million, in nine minutes each. |

The run on separate machines was made at 65b74a0 and d8288f5, with the same 25 faults, and was clean both times.
In the first, the audit crawled while it waited on the destroyed machine, and I put an empty machine at
that address, after the faults had ended, so that it could finish.

None of these found the two bugs in `docs/internals/replication.md`. A benchmark did, by accident, because its shards
took minutes to rebuild and torture's take milliseconds. Torture needs a shape with big shards.

Nor could any find the growth of memory that ba31c75 limits: their catalogs are small, and the long rounds do not watch memory.

## Copies, lost majorities, system clocks and a store that lies

Added by a tester who did not write the ownership records. `docs/reference/guarantees.md` says what the faults do.

### The choices

- **A copy needs the same URLs as the original,** because a node's URL is its name. The proxies could have told the two apart by the process that owns a connection, but one wrong lookup would join the clusters. So the copy runs in a network namespace, and its only way out is a store proxy that marks its DELETEs. That needs root.
- **A plain copy proves little.** Under load the original writes its record several times a second, so the copy finds a foreign record at once and stops. So it is usually shown the old records for ever. It then grants, ends some 250 snapshots and holders, and condemns, and only its conditional write stops it.
- **A loss divides the record.** Teaching every rule which answers a loss excuses would have weakened them all. The two parts are judged apart, with different hosts, and three rules span them. The audit does it the other way, so the two complement each other.
- **The system clock is moved by a build overlay** of `time.Now`. Shifting dates in the store's proxy needs no compiler, but it would spoil URLs that were signed before the jump, and miss certificates. The first build compiles every package anew, so `make test` has none of it.
- **False 404s go only to nodes,** because the workload's reads are the evidence. Each is recorded, and excuses only a refused seal of that chain during that call. The checker now judges every such refusal, and not only the last.
- The new kinds of fault are in the deck, so a seed no longer draws the faults that it drew before.

### That it can fail

`TestEveryRuleCanFail` has ten more spoiled records. Two bugs were also planted by hand:

| Bug | Result |
|---|---|
| A shard that has gone back in time does not pause | `TestLossOfAMajority` reported 58 violations of `P2 stays until the resume`. |
| A failed write of the record counts as done if a read still shows the old version | At first it was missed. The copy ran for a fixed 10 s, and a change of leader restarts its wait, so its first write came at about that time. It now runs until every shard has tried to write. Of two finished runs after that, one reported 11 violations of `P1 a copy deletes nothing` and **one passed**. The likely reason is that a copy soon misses a layer that the original has deleted, and that alarm stops its deletion too. |

### The runs

All shared one machine, at loads of 30 to 100, with 15 to 30 sessions a second. They are short, and none is a round of `make torture`.

| Seed | Time | Shape | Faults | Acknowledged calls | Result |
|---|---|---|---|---|---|
| 11 | 150 s | `--system-clock` | 18 | 58,817 | T5 |
| 11 | 150 s | The same, after T5 | 61 | 38,723 | Clean |
| 12 | 3 min | Two stores; only lies, restarts, empty disks and copies | 59 | 48,247 | Clean, with three copies and 687 false 404s |
| 13 | 150 s | `--lose-majority` | | | Stopped by hand: the test's operator passed an empty `--credential` |
| 13 | 150 s | The same, mended | 68 | 45,403 | Clean: 195 snapshots and holds survived, and 143 more layers stayed |
| 14 | 3 min | `--lose-majority`, five replicas, a forced start | 71 | 49,035 | Clean |
| 15 | 3 min | `--secure --system-clock`; clocks, restarts, partitions, denied records and copies | 63 | 34,535 | T7 |
| 16 | 100 s | Denied records and stale listings, while nodes and shards are added | 53 | 8,035 | T6 |
| 16 | 100 s | The same, after T6 | 52 | 8,686 | Clean |
| 17 | 2 min | Old and empty disks, freezes, denied layers and clean stops | 69 | 15,304 | Clean |
| 17 | 2 min | Only empty disks and freezes, 0.7 s apart | 72 | 6,570 | Clean, with one resume as in T5 |
| 15 | 3 min | As above, with the limit of T7, so not the same faults | 60 | 35,017 | Clean |
| 18 | 3 min | `--engine postgres --system-clock` | 73 | 35,876 | Clean |

### What they found

- **T5, a limit of the test.** One disk was emptied, all nodes were frozen, and a second disk was emptied after a commit but before the first had been refilled. No write was lost. But two of three logs were, and a shard must then assume the worst, so it paused its deletion until an operator came. The faults are as harsh as before. The test now notes such an overlap, and only then runs `gc resume`, with no takeover and no acceptance of a loss. An operator who replaces disks should wait for `status` between them.
- **T6, a bug.** A node that was serving exited with "wrong bucket". It had just restarted, the store denied the marker for 5 s, and a stale listing showed nothing of the repository. That is a conclusion from absence. The exit is right for a mistake in the config, so a node now remembers the addresses at which it has found its markers, and at those it waits. `TestAKnownBucketThatSeemsEmptyDoesNotStopANode` keeps the case.
- **T7, a limit that remains.** With TLS, a node whose clock was ten years ahead refused valid callers as `unauthenticated`, which is final, and did not start. The workload believed those refusals, which accounts for the violations that I read of the 132. A node cannot tell this from real expiry until the store has answered, so runs with TLS now move clocks by at most 12 hours. A node that does know its clock to be wrong could answer `unavailable`. It does not yet.
- When all nodes stopped at once, each asked for the final record, and the losers of that race warned that there was none. They now see that one was written. No test covers this. A shard that changes its leader during the stop still gets no final record, which only costs the wait.

### The review of tests that the ownership records and plain objects changed

| Change | Verdict |
|---|---|
| `test/backup_test.go` follows the new runbook | **Stricter.** `fsck` must name the missing layers, and a resume is refused until their loss is accepted. |
| `storeOutage` wanted the parent sealed, and then only "not deleted" | **Weaker** than it had to be. Every layer of the chain must now be condemned, and no more. |
| `strays` lost its multipart uploads; `TestMultipart` became `TestParts` | **As strict,** since those uploads are gone, with more decoys and four more scenarios. `StoreRestarts` no longer counts uploads, and so no longer shows that the kill hit one. |
| `test/attach_test.go`: `--give-up-after`, and no empty `--parent` | **As strict** for the corrupt chunk. That a read waits by default has its own tests. |
| `test/force_test.go`, `test/failover_test.go` | Not changed. |
| `walk_test.go` lost the test that recovery doubts a listed object, and the case that strays do not hold up settling | **Weaker.** `TestARecoveryAsksAboutAListedLayerAndNoOtherObject` puts both back. |
| `settle_test.go` lost three tests of upgrades, and accepts losses | **As strict.** Those formats are refused now. What is dropped is as before, and nothing may be dropped sooner. |
| `brake_test.go`, `internal/backup/backup_test.go` | **As strict.** The test of serials by the clock became one that a restored shard grants nothing before it has read its records. |
| The audit's layers in parts | **Stricter.** A part is now uploaded, and again late. |

I changed the audit in these ways, which somebody else should check:

- `P4 leaves first` forbade condemning a parent before its child was deleted, which the design now does on purpose. It now forbids a parent's *deletion* before the child's, and its condemnation before the child's.
- The operator takes over forced shards that are foreign, and no others, and accepts the loss before the resume. The first `fsck` may find only missing layers, and the second nothing. Late uploads are accepted at the end, but no more of them than there are forgotten layers in the bucket.
- "The other shards go on" is checked once they have seen the bucket, because all have started cold. A shard that an earlier loss left unsettled is not one of the others.
- The records' period is 4 s or 1 s in the forced tests, and listings ask for snapshots with missing layers too, as torture's do.
