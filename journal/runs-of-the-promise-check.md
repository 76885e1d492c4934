# The promise check up to 1eaaa134

This is the list of promises as it was first written, with the verdicts and all runs until that commit. [The present list](../docs/evidence/promises.md) keeps its numbers.

This is what the project's brief and its documents promised at commit 1d1ce3a, and what [the promise check](../lab/promises/README.md) found when it tested them. [Its later runs](#runs) are at the end.

Rows 1 to 80 were written down by someone who had not written the code, before any of them was tested. **Do not renumber or weaken a row.** Where a fix has to change what a row promises, the old words stay, and [the change](#what-fixes-have-changed) is recorded with its reason.
The customer's promises come first, without the exceptions that the documents added later.
**Less** marks a place where a document promised less than the customer asks. Such an exception does not excuse a broken promise.

The last two columns say what was found **at 1d1ce3a**, and not what is true now. Of the first 80 promises, 56 were broken, 23 held, and 1 was not checked.
"The check" is the promise check, with the names of its rules and the totals of 24 runs. It saw 20 of the broken promises itself.
All but one of the others take a fault or a request that it did not make. They were shown by "the reproductions", which are tests that reviewers wrote, one for each bug ID in the verdict.
"Held" means only that nothing broke the promise, within the limits that the row states.
In a source, "Brief" and "Customer" are the requirements that the project was given, P1 to P6 are the promises of [guarantees.md](../docs/reference/guarantees.md), and I1 and so on are the invariants of [ARCHITECTURE.md](../ARCHITECTURE.md). [The index](../docs/README.md) has the other documents.

## The customer's promises, at full strength

| | Promise | Source | How it was checked | Verdict |
|--:|---|---|---|---|
| 1 | A publish is saved once acknowledged. Every layer in its chain is durable and restorable from any host until the user deletes that snapshot. | Brief. **Less:** guarantees.md counts retention as the user's deletion even when a late publish misleads it, and lets a squash, a second history, a forced start and a restore lose acknowledged snapshots. | The check: `saved`, `kept`, `never_early`, `right_files`. The reproductions. | **Broken:** C1, C2, C4, C5, C6, E1, E4, E5, E8, E12, E17, K1, R1, R2, R3, R4, R5, R16, R17, V16. The check saw 568 violations, in 103,476 publishes and 106,126 checkpoints. |
| 2 | While a hold is active, no byte of its chain goes missing. | Brief. **Less:** "A second history", a forced start and a restore can lose holds, and then their layers. | The check: `held`, `readable`, `never_early`. The reproductions. | **Broken:** C1, C12, K2, K25. The check saw none, in 209,647 holds and 285,480 layers read back. |
| 3 | Holds never expire by age. A crashed holder's holds are released only after that host is fenced. | Brief. **Less:** agent.md lets a clone with the same identifiers fence a running host. | The check: `held`, with silent holders and a fence agent that fails; holds lasted minutes, and not days. | Held, in 209,647 holds and 1,153 fences. |
| 4 | A pin or publish naming a condemned layer either protects the layer or is refused with an explicit error. It never succeeds and later finds the bytes gone. | Brief. **Less:** a history that has lost the ownership record grants unprotected references. | The check: `readable`, `never_early`, `true_refusals`. The reproductions. | **Broken:** C5, K10. The check saw none, in 209,647 holds and 9,910 refusals as condemned. |
| 5 | A retry with the same request token gives the same result, also 90 seconds late. | Brief. **Less:** only within the token window or while its hold or snapshot lives; the agent remembers 16 checkpoint tokens; after a forced start a retry may run twice. | The check: `same_answer`, `token_window`, `checkpoint_tokens`. The reproductions. | **Broken:** A8, A23, C11, K67, F1, F2. The check saw 108 violations, in 40,869 tokens that were answered twice, 3,129 of them over 80 s late. |
| 6 | A layer with no references and no holds is physically deleted within 1 hour when the system is healthy. | Brief. **Less:** Ceph frees most bytes hours later; unaccounted objects wait for an operator. | The check: `reclaimed`, on the local store and with a small catalog. | Held, in 358,823 deleted keys; no garbage was left 10 s after a comparison began. |
| 7 | During failures, deletion may be late but never early. | Brief. **Less:** as 2. | The check: `never_early`. The reproductions. | **Broken:** C1, C5, C12. The check saw none, in 358,823 deleted keys. |
| 8 | Cleanup never pauses creates or restores. p99 hold-grant latency stays under 50 ms during sweeps. | Brief. **Less:** README lists floods, cold caches and unexplained stalls. | Not at all. The project's `make bench` was not run for this. | Not checked. |
| 9 | Marking only proposes; the sweep survives a changing graph and a failover in its middle. | Brief, "Failures that bite" | The check: `never_early`, `reclaimed`. | Held, in 358,823 deleted keys and 1,886 faults. |
| 10 | A lost DELETE reply is retried safely. A 60-deep chain is reclaimed leaves first, while readers walk the predecessors. | Brief, "Failures that bite" | The check: `leaves_first`, `reclaimed`. | Held, in 6,042 lost replies and over 300 chains of 60. |
| 11 | Killing, pausing, cutting off or restarting a node may cost time, but never a right answer. | Customer. **Less:** not for a machine whose memory is rolled back, nor for a frozen host under `--keep-last`. | The check: all rules. The reproductions. | **Broken:** E1, E9, E12, E17, E18, K6, K7, K67, F4, F7, R1, R16, V4. The check saw 330 violations, in 1,886 faults and 1,565,498 calls. |
| 12 | A node that comes back with an old or empty disk catches up before it votes or answers. | Customer. **Less:** not if its restart marks come back too, or if all reachable disks are old, or if the log's last 250 ms are damaged. | The check: `current`, `names`, `saved` and `held`, while some disk had every write. The reproductions. | **Broken:** C1, C11, C12, E1, E9, E12, E17, E18, F3. The check saw none, in 185 faults of disks. |
| 13 | Never lose data that was confirmed as saved, or data that can't be replaced. | Customer. **Less:** as 1; also a guest's `fsync` is not durable, and a lost master key loses everything. | The check: `saved`, `kept`, `replaced`. The reproductions. | **Broken:** A1, A2, C1, C2, E1, E4, E5, E8, E12, E17, K3, K4, R1, R2, R3, R4, R5, R7, R14, R15, R16, R17, R18, V16, X1. The check saw 569 violations, in 189,333 snapshots. |

## The catalog's API

| | Promise | Source | How it was checked | Verdict |
|--:|---|---|---|---|
| 14 | `Pin` and `GetSnapshot` return the whole chain, root first and sealed, as `AddLayers` made it. A chain has at most 60 layers. | guarantees.md P1; repository.proto | The check: `whole_chain`. | Held, in 129,024 chains. |
| 15 | A layer's bytes are those that were declared, also in parts. The store refuses others, and an upload only creates. | guarantees.md P1; ARCHITECTURE.md I4 | The check: `readable`, `refused`, on the local store; a second upload was not tried. | Held, in 285,480 layers read back and 2,680 wrong uploads. |
| 16 | A hold survives the deletion of its snapshot, and protects a chain that crosses shards. | guarantees.md P2; I10 | The check: `held`, `readable`, `never_early`. | Held, in 50,693 reads under holds and 11,682 children on other shards. |
| 17 | Once `FenceHost` has replied, every shard refuses the holder for good, and nobody else. Its holds are all released, across failovers. | guarantees.md P2 | The check: `fenced`, `true_refusals`, `reclaimed`. The reproductions. | **Broken:** C3, C11. The check saw none, in 1,153 fences. |
| 18 | Only sealed layers are pinned or published, and only uploaded ones are sealed. A condemned layer never becomes usable again. | guarantees.md P3; I3 | The check: `refused`, `current`. | Held, in 5,787 requests that had to be refused. |
| 19 | A retry gets the first outcome and the same IDs, refusals too. It never grants again, and says if its hold or snapshot is gone. | guarantees.md P3; I8 | The check: `same_answer`, `current`, `checkpoint_tokens`. The reproductions. | **Broken:** A8, F2. The check saw 416 violations, in 40,869 tokens that were answered twice. |
| 20 | A token that is used for a different request gets `token_mismatch`. | guarantees.md P3. **Less:** repository.proto says only "on this shard". | The check: `refused`, for two requests on one shard. Two shards were tried once, by hand. | **Broken** across shards, with no test: one token pinned a snapshot on each of two shards, because each shard keeps its own tokens. It held on one shard, in 1,272 refusals. |
| 21 | A token is answered for the whole window, and while its hold or snapshot lives. After `token_expired` it is never executed, and holds nothing. One from the far future makes nothing. No one clock changes that. | guarantees.md P3 | The check: `token_window`, `same_answer`, `refused`. The reproductions. | **Broken:** K9, F2. The check saw 81 violations, in 1,058 answers of `token_expired`. |
| 22 | The same host and boot ID give the same holder. No ID or object key is used twice. | guarantees.md P3, P6; I14 | The check: `same_answer`. The reproductions. | **Broken:** K2. The check saw none, in 189,333 snapshots and 209,647 holds. |
| 23 | Every answer from any node is current: reads, listings, refusals and replays. A refusal is true. | guarantees.md P6; I2 | The check: `current`, `true_refusals`, `listed`, `names`. The reproductions. | **Broken:** C11, E13, K5, K8, K67, F4, F5, S7, S17. The check saw 1,550 violations, in 1,565,498 calls. |
| 24 | A listing has everything that exists from its first page to its last. | guarantees.md "Where it ends" | The check: `listed`, by the API. The reproductions. | **Broken:** R12. The check saw none, in 69,152 listings. |
| 25 | `Release` and `DeleteSnapshot` are idempotent. `GetHold` and renewing never make a hold. | repository.proto | The check: `current`, `reclaimed`, with late duplicates. | Held, in 226,254 releases. |
| 26 | A name never points to a deleted snapshot. It moves atomically, once for each token, and a named snapshot cannot be deleted. | guarantees.md; I11 | The check: `names`, `current`. The reproductions. | **Broken:** C3. The check saw none, in 28,857 changes of names. |
| 27 | A snapshot is strictly younger than the snapshots of its ancestors and those that it `follows`. A copy keeps its original's age and expiry. One wrong clock changes nothing. | files.md "Ages"; repository.proto | The check: `ages`, `kept`. The reproductions. | **Broken:** F8, R2, R18. The check saw 11 violations, in 25 faults of clocks. |
| 28 | A snapshot is deleted in favour of a copy only if that has its namespace, age and expiry, is not deleted, has a key that opens, and has its objects. Replacements in a cycle leave one. | guarantees.md; repository.proto. **Less** than 1: "Where it ends" exempts a deletion of the copy during the replacement. | The check: `replaced`; copies that differ or have lost objects were not tried. The reproductions. | **Broken:** R5. The check saw 1 violation, in 15,105 replacements. |
| 29 | A holder reads on while its shard is down, for up to a week, through any node. | guarantees.md "Lazy reads"; hosts.md | The check: `readable`, with renewals on a proof, but for outages of seconds, and a renewal that waits counts as right. The project's `TestReadsOutlastTheShardAndTheStore` was not run for this. | Held, in 50,693 reads under holds. |

## Collection and recovery

| | Promise | Source | How it was checked | Verdict |
|--:|---|---|---|---|
| 30 | When everything has been dropped, no layer, hold, link or object is left. Objects that land after their layer's deletion go too. | guarantees.md P4 | The check: `reclaimed`, with late uploads. The reproductions. | **Broken:** K11, K62. The check saw none, in 24 runs, each of which ended empty. |
| 31 | Nothing is deleted but this repository's layers, probes, ballast and old backups. | guarantees.md P4; I6 | The check: `never_early`; the bucket had no stranger's objects. | Held, in 358,823 deleted keys. |
| 32 | A paused collector stays paused across failovers, and ending an operator's pause ends no alarm's. | guarantees.md P4; admin.proto | The check: `recovers`, for an operator's pause only. The project's `TestEndingAnOperatorsPauseEndsNoAlarm` was not run for this. | Held, in 77 pauses of a shard, each with a kill. |
| 33 | The full mark alone is enough. | guarantees.md P4 | The check: `reclaimed`, in the configuration `five`. | Held, in 3 runs and 55,010 deleted keys. |
| 34 | When faults end, the cluster serves again and gets back all its replicas by itself. Failovers, restarts and a crash of all nodes need no operator, and deletion resumes. | guarantees.md P6, "The cluster's life". **Less** than 11: a second emptied disk pauses deletion until `gc resume`. | The check: `recovers`. The reproductions. | **Broken:** C9, E3, E7, E14, E15, K8, K9, S12, V4, V15, V21. The check saw none, in 1,886 faults. |
| 35 | No node crashes or loops. | guarantees.md P6 | The check: `recovers`, for crashes only. The reproductions. | **Broken:** E3, E20. The check saw none, in 24 runs. |
| 36 | The catalog agrees with itself and with the bucket: `fsck` is clean, and no shard claims a loss that it has not had. | guarantees.md P6 | The check: `recovers`. The reproductions. | **Broken:** K10, F6. The check saw 2 violations, in 24 runs; `fsck` was clean after each. |
| 37 | A shard that is down, even shard 0, leaves the others serving. An unfit leader hands over. Calls that wait for the store get no pin refused. | guarantees.md P6 | The check: `others_serve`, for one unfit node. The reproductions. | **Broken:** C10, E10, E19, K6, K7. The check saw 14 violations, in 63 lasting faults. |
| 38 | A full disk or an overload gives retryable errors in bounded memory, and ends by itself. A full bucket can be emptied. | guarantees.md P4, P6 | Only the reproductions. The project's `make hardship` was not run for this. | **Broken:** E6, E11, E15, E16, V5. |
| 39 | A node notices a deleted, old or damaged write-ahead log, and damaged rows. Replicas compare their rows. | guarantees.md P6; replication.md. **Less** than 12: not the last 250 ms before a power cut. | The check: all rules, after a stopped node's files were damaged. The reproductions. The project's `make power-cut` was not run for this. | **Broken:** E2. The check saw none, in 18 damaged disks. |
| 40 | Adding, draining and removing nodes, adding shards, and several buckets break no promise. Replicas spread over zones. | guarantees.md P6, "The cluster's life" | The check: all rules, in the configuration `growth`; no zones, removals or second bucket. The reproductions. The project's `make renewal` was not run for this. | **Broken:** E13. The check saw none, in 6 new shards and 6 drains. |
| 41 | A copy of the catalog, old disks or a second cluster delete nothing that is live, and stop. A node uses no stale copy of the bucket. | guarantees.md; I12, I13, I15. **Less** than 7: "A second history". | Only the reproductions. | **Broken:** C1, C4, C12, K1. |
| 42 | A restore keeps what was there when the backup began. A forced start loses only what rests on lost commits. Neither deletes until an operator resumes. | operations.md. **Less** than 13, by design. | Only the reproductions. | **Broken:** C3, C10, K3, X1. |
| 43 | A node checks its buckets before it seals, writes or deletes, and refuses a store that ignores conditions or keeps versions. A false 404 costs only time. | stores.md; guarantees.md P4 | The check: `true_refusals`, `only_time`, `recovers`, for false 404s only. The reproductions. | **Broken:** K5, K57, F5, F6. The check saw 3,002 violations, in 6,807 false 404s. |
| 44 | With PostgreSQL the same promises hold, if its failover keeps every commit. | postgres.md | The check: all rules, in the configuration `postgres`, with one server. The reproductions. | **Broken:** E7, K7, S12. The check saw 3 violations, in 209 faults. |
| 45 | `status` exits with 0 only if all is well. `audit` has every deletion and fence exactly once, and `why` tells what keeps a layer. | monitoring.md | The check: `audited`, for deletions only. The reproductions. | **Broken:** K12, K29. The check saw none, in 466,749 entries of the audit log. |

## Retention, pruning and quotas

| | Promise | Source | How it was checked | Verdict |
|--:|---|---|---|---|
| 46 | A rule deletes no snapshot that is named, has its own expiry, or is among the newest N of its label. It ends no hold. | tenants.md; tenants.proto. **Less** than 1: "newest" is by arrival, so a late publish counts. | The check: `kept`. The reproductions. | **Broken:** R1, R2, R4, R7, R14, R15, R16. The check saw 351 violations, in 2,316 deletions that were watched. |
| 47 | `prune --keep-last` keeps the newest N, spares names, and deletes nothing in favour of a snapshot that is lost, undecryptable or expires sooner. | cli.md; guarantees.md. **Less** than 1, as 46. | The check: `kept`. The reproductions. | **Broken:** K4, R1, R2, R6, R11, R14, R16. The check saw 180 violations, in 30,056 commands. |
| 48 | An expiry deletes nothing early. After `SetExpiry` or `SetRetention` has replied, nothing is deleted under what it replaced. Removing an expiry under a rule is refused. | guarantees.md; tenants.proto | The check: `saved`, `kept`; the refusal under a rule was not tried. R3 breaks promise 13, and not the letter of this one. | Held, in 24 runs in which rules and expiries were changed. |
| 49 | A fork's checkpoints do not push out its original's: the agent refuses a fork's checkpoint that has no labels of its own. | grants.md. **Less** than 1: "The agent cannot tell whether you gave the right one." | The check: `kept`. The reproductions. | **Broken:** R4. The check saw 58 violations. |
| 50 | Usage is exact through retries and failovers. | guarantees.md; tenants.md | The check: `counted`, for snapshots at the end of a run; `reclaimed`. | Held, in 168 comparisons. |
| 51 | Usage passes a limit by at most a tenth. A quota refuses no pin, release, seal or deletion. | guarantees.md; tenants.proto | The check: `counted`, `true_refusals`, for snapshots only. The reproductions. | **Broken:** S5, S6. The check saw none, in 6,668 refusals. |

## Files and the command line

| | Promise | Source | How it was checked | Verdict |
|--:|---|---|---|---|
| 52 | `restore` gives the bytes that `push` was given, through parents, diffs, full chains and squashes, or fails and leaves the directory as it was. If it is killed, files may be missing, but no old one is beside a new one. | files.md | The check: `right_files`. The reproductions. | **Broken:** K38. The check saw none, in 8,818 restores. |
| 53 | A squash keeps files, labels, age and names, and deletes the old snapshot only afterwards. It leaves no nameless copy of a snapshot that was deleted meanwhile. | files.md; guarantees.md | The check: `kept`, `right_files`. The reproductions. | **Broken:** R5, R13, V16. The check saw 1 violation, in 3,656 squashes. |
| 54 | Commands wait through the death of a node or the store. Their exit codes mean what cli.md says, and only 7 leaves the outcome open. | files.md; cli.md | The check: `only_time`. The reproductions. | **Broken:** F7, R10. The check saw 118 violations, in 30,056 commands. |
| 55 | Ctrl-C leaks no hold. A later run releases those of a killed run, and never those of a living one or a copied journal. | hosts.md; guarantees.md | The check: `reclaimed`. The reproductions. | **Broken:** K11, V5. The check saw none, in 3,784 killed, interrupted or frozen commands. |
| 56 | `Recover` keeps the holds of running owners and releases every other, also one whose reply was never seen. | hosts.md | The check: `reclaimed` and `right_files`, only as the agent and the commands use it. The project's `KilledHostAgent`. | Held, in 188 kills of an agent. |
| 57 | `attach` serves verified bytes or waits, and after its death the same command serves the same bytes. | hosts.md; guarantees.md | The check: `right_files`. The reproductions. | **Broken:** K25, V8. The check saw none, in 1,694 exports. |
| 58 | Silence ends no hold. Only the fence agent's reported success fences, and a failover makes no suspects. | hosts.md | The check: `held`, with a fence agent that fails. C7 breaks a promise of hosts.md that has no row: the fence agent is run for a living machine. The project's `TestFenceAgent` was not run for this. | Held, in 1,153 fenced holders that had been silent. |
| 59 | A fenced host gets a clear error, and never wrong bytes. | hosts.md; agent.md | The check: `readable`, `right_files`; the error's text was not judged. | Held, in 46 fenced agents and 1,153 fences. |
| 60 | Hostile layers cost bounded memory, and a damaged, full or deleted cache gives the right bytes. | guarantees.md "Lazy reads"; layer-format.md | The check: `right_files`, for a deleted cache only. The reproductions. | **Broken:** A12, A19, S1, S2, S10, S13, S14, S15, S16, V1, V9, V12. The check saw none, in 47 deleted caches. |

## Volumes and the agent

| | Promise | Source | How it was checked | Verdict |
|--:|---|---|---|---|
| 61 | A volume's files read as they were written, through checkpoints, forks, merges, deleted snapshots, and faults of the store and the nodes. | volumes.md; guarantees.md | The check: `right_files`, `only_time`. The reproductions. | **Broken:** A5, A21, R8, R9, S1, S3, V1, V2, V3, V6, V7, V10, V13, V14, V17, V19, V20. The check saw none, in 36,851 comparisons. |
| 62 | A write that has returned survives a kill of the agent's server, its supervisor or both, and an upgrade. | volumes.md; agent.md. **Less** than 13: not a crash of the machine, even after `fsync`. | The check: `right_files`. The reproductions. | **Broken:** A11, A12, K26, V2, V6, V7, V10, V13, V14, V17, V18, V20. The check saw none, in 283 kills and upgrades. |
| 63 | A checkpoint has all files at one instant of the call, and its reply comes when the snapshot is durable. | agent.proto; volumes.md | The check: `right_files`, with writes during the call. The reproductions. | **Broken:** A1, A2, A24, R8, S3, V3, V16. The check saw none, in 106,126 checkpoints. |
| 64 | A checkpoint that fails loses nothing. If it appears all the same, it is whole. | agent.md; volumes.md | The check: `right_files`. The reproductions. | **Broken:** A13, V2, V6, V7, V10, V11, V13, V14, V17, V18, V20. The check saw none, in 106,126 checkpoints. |
| 65 | A checkpoint with a token has one snapshot, even if the agent dies. Every call of the agent is safe to repeat. | agent.proto; volumes.md. **Less** than 4 and 5: nothing says what a repeat gets after a deletion. | The check: `checkpoint_tokens`, `only_time`. The reproductions. | **Broken:** A1, A8, A23, F1. The check saw 356 violations, in 106,126 checkpoints. |
| 66 | A volume's checkpoints are published in order, each younger than the one before, also across a merge. | volumes.md | The check: `ages`. | Held, in 106,126 checkpoints. |
| 67 | The mapped memory file never changes, keeps its chain, and its reads wait and never fail. | agent.md; guarantees.md | The check: `right_files`, by reads and not by a mapping. The reproductions. | **Broken:** A4, A5, A16, S4. The check saw none, in 36,851 comparisons. |
| 68 | Closing a volume releases its holds. No hold or file is leaked, whenever the agent dies. | agent.proto; volumes.md | The check: `reclaimed`, for holds only. The reproductions. | **Broken:** A6, K62, V21. The check saw none, in 4,193 closed volumes. |
| 69 | After a reboot nothing stale is served, and the host fences its earlier boot. A copied state directory fences nobody. | agent.md; volumes.md | The check: `right_files`, `reclaimed`; no copied directory. The reproductions. | **Broken:** A20. The check saw none, in 44 reboots. |
| 70 | A full disk or deleted overlay files give an error, and never wrong bytes or half a checkpoint. | agent.md; guarantees.md. **Less** than 13: "the next server may not notice that writes are missing". | Only the reproductions. | **Broken:** A15, A24, A25, V2, V6, V7, V10, V11, V13, V14, V17, V20. |
| 71 | Volumes outlive a restore or a forced start with all their writes. | volumes.md | Only the reproductions. | **Broken:** A16, K26, V15. |
| 72 | A VM's checkpoint has its memory, devices and disks of one moment, or is refused. The VM goes on whatever fails. A resume that does not fit is refused. | qemu.md; firecracker.md; guarantees.md | Only the reproductions. The project's `make demo-vm` was not run for this. | **Broken:** A3, A7, A10, A14, A17, A18, A22, A25. |

## Security and the SDKs

| | Promise | Source | How it was checked | Verdict |
|--:|---|---|---|---|
| 73 | With credentials, each role may do only what security.md's table says. A user reaches only their namespaces. | security.md | The check: `refused`, for four calls. The reproductions. The project's `TestAccess` was not run for this. | **Broken:** S7, S20. The check saw none, in 2,124 trespasses. |
| 74 | A host reads and publishes only what was granted. A grant makes one hold, and its snapshots get its namespace and labels. No failover refuses a granted request or allows another. | grants.md; security.md | The check: `refused`, `true_refusals`. The reproductions. The project's `TestGrants` was not run for this. | **Broken:** S8, S21. The check saw none, in 2,070 trespasses. |
| 75 | A revoked credential is refused for good, also by a node that returns with no disk. A deadline or a revocation stops writing and ends no hold. | security.md; access.proto | The check: `refused`. The reproductions. | **Broken:** F3, S11, S12, S17, S18. The check saw 12 violations, in 1,816 refused calls. |
| 76 | With a master key, the bucket and the nodes' directories show no byte or name of a guest's files, and no layer's key. | encryption.md; guarantees.md | The check: `encrypted`, for a guest's bytes only. The project's `TestEncryption` was not run for this. | Held, in 24 searches of the bucket and the nodes' directories. |
| 77 | No reference to an encrypted layer is made without its right key. Only a hold in force reveals the key, and it is the right one. | guarantees.md; I16 | The check: `whole_chain`, `refused`. | Held, in 129,024 chains and 690 wrong keys. |
| 78 | Root keys are never replaced. The keyring survives on any node, and the master key rotates under load. | encryption.md | The check: `right_files`, `whole_chain`, `recovers`; the bucket's keyring was never lost. The project's `TestEncryption` was not run for this. | Held, in 23 rotations and 24 new root keys. |
| 79 | No caller can stop a node or keep it from others. Limits and fair admission hold. | security.md. **Less** than 8: combined floods. | Only the reproductions. The project's `go run ./lab/flood` was not run for this. | **Broken:** K56, S5, S9, S19, V12. |
| 80 | The Python, TypeScript and Go SDKs repeat a call under one token, so that it takes effect once, and tell an open outcome from a refusal. | sdks.md; the SDKs' READMEs | The project's `TestSDKs`, which was run once. | Held in that test. |

## Promises that the first list missed

A second reader compared the list with the same documents, and added these. Their verdicts come from the reproductions alone.

| | Promise | Source | Verdict |
|--:|---|---|---|
| 81 | If the store loses or damages a layer, `fsck` finds it, the shard stops deleting, and `status` says so. No row is dropped for that. The finding clears if the object is put back, and `gc accept-loss` gives up only what it has shown. | operations.md, "The catalog and the bucket disagree" and "Reading layers back" | **Broken:** C2, C6. |
| 82 | What is written through a shared mapping is in the next checkpoint, or that checkpoint is refused. | Rows 13 and 63. **Less:** agent.md says "only after `msync` or `munmap`". | **Broken:** A2, A24. |
| 83 | The local store keeps what it has confirmed, through a power cut too. | guarantees.md, "What it assumes"; `make power-cut` | **Broken:** E4, E5, E8. |
| 84 | `backup list` shows the complete backups. No backup is deleted while a collector is paused, and the one that a cluster was restored from is always kept. | operations.md, "Backups" | **Broken:** X1. |
| 85 | A restore is refused while the old cluster runs. Afterwards the old cluster stops, its disks are refused, old holders get `not_found`, and revoked credentials stay revoked. | guarantees.md, "The cluster's life"; operations.md | **Broken:** K3. |
| 86 | `gc dry-run`, `retention plan` and `prune --dry-run` change nothing, and show what would be deleted. | operations.md; tenants.md; cli.md | **Broken:** C8. |
| 87 | The fence agent is not run for a machine that has booted again and is alive, nor for a holder that never sent a heartbeat. | hosts.md, "The fence agent" | **Broken:** C7. |
| 88 | Nodes refuse a PostgreSQL whose settings could lose a commit, or that belongs to another repository. After a failover they move to the new primary by themselves, even if the old one still runs. | postgres.md | **Broken:** E7. |
| 89 | Nodes are upgraded one at a time under load, and what the previous version wrote stays readable. A binary refuses rows that it cannot read. | operations.md; CONTRIBUTING.md | Not checked. |
| 90 | An ID from another repository names nothing, and an agent that is pointed at another repository saves nothing there. | guarantees.md; agent.md | Not checked. |
| 91 | A command refuses an empty argument, flag or label. Control characters in names and labels are shown as escapes. | cli.md, "Mistakes and hostile text" | Not checked. |
| 92 | Only root and the agent's group can enter its mount, and only its user can connect to its socket. | agent.md, "Who may use them" | Not checked. |
| 93 | Forks fetch their common bytes once. A first read takes two round trips at any depth, a small checkpoint makes one request to the store, and an agent's restart waits for neither the catalog nor the store. | guarantees.md, "Lazy reads"; volumes.md | Not checked. |
| 94 | Reads and uploads go on while the bucket's sessions end and are replaced. | guarantees.md, "Encryption" | Not checked. |
| 95 | `torture`, `bench` and the audit refuse a cluster that anybody else has used. | guarantees.md, "Hosts and names" | Not checked. |

## What fixes have changed

The rows above keep their words. These fixes made the product promise something else, in each case so that nothing confirmed is lost. [The check's README](reviews-of-the-promise-check.md#changes-to-the-rules) says how its rules follow them.

| Row | It said | Now | Why |
|--:|---|---|---|
| 34 | "Failovers, restarts and a crash of all nodes need no operator, and deletion resumes." | After an unclean stop of most of its replicas, a shard serves again by itself, but deletes nothing until `gc resume --unclean-stop`. That does not apply with PostgreSQL, fewer than three replicas, or `wait_for_store = "always"`. | A crash and a return of slightly old disks look the same, and deleting after the latter breaks 1, 2 and 7. |
| 34 | "When faults end, the cluster serves again", and a second emptied disk only paused deletion. | If most of a shard's disks are empty or damaged, it serves nothing until they are back or an operator runs `recover`. A restart beside a dead node waits for that node. | Going on gave up commits that an absent disk still had, which breaks 1, 12 and 13. |
| 8, 44 | "p99 hold-grant latency stays under 50 ms", and "with PostgreSQL the same promises hold". | With PostgreSQL or fewer than three replicas, an answer waits for a write to the bucket. Its latency depends on the store's, and there is none while the bucket is down. | Otherwise an old disk or a lagging standby forgets confirmed answers, which breaks 1, 2 and 12. |
| 12 | It holds, but "not if its restart marks come back too". | That exception is gone with the marks, and every start passes the gate. This promises more than before. | A mark could come back with an old disk, and then let it vote. |
| 21 | "A token is answered for the whole window." | A request that sets a name, an expiry, a rule or a quota gets `token_expired` if a later one has already set the same thing. One that was executed first keeps its answer. So does one that skips `BeginChange`, as row 99 says. | A delayed setting undid a later one, and so deleted what a user had protected, which breaks 13. |
| 31 | "Nothing is deleted but this repository's layers, probes, ballast and old backups." | Nodes also delete the segments of their own list of deletions, once those have expired. | The list had no room for all layers, so a repeated DELETE could take a copy that was put back, which breaks 1 and 2. |
| 37 | "A shard that is down, even shard 0, leaves the others serving." | A holder that no running node knows gets no first hold on a shard until shard 0 is back. | A rollback may have lost that holder, and the fence of the next host with its number would end its holds, which breaks 2. The wait breaks the old words, and is [an open bug](bugs/an-idle-host-waits-for-shard-0-after-all-nodes-restart.md). |
| 46, 47, 49 | Keep-last keeps "the newest N". | It keeps a snapshot until N others [displace](../docs/how-to/tenants.md#what-keep-last-keeps) it: its descendants or, for a push, later pushes. Each volume, fork and abandoned branch keeps its own last N, whether or not it is closed or its host is fenced. | Going by arrival, or by which writer had closed, deleted confirmed checkpoints in favour of a stale host's, which breaks 1. |

A second reader found the words and the sources of rows 1 to 80 to be those of the first list. The changes to 8, 21, 34 and 44 do promise less availability than the old words, and are costs of their fixes.

## Runs

### At 1d1ce3a

Seeds 1, 2 and 3 were run, with 300 s of faults in each configuration, on 32 cores whose load average was mostly between 100 and 240. A seed took 13 to 16 minutes, and the checker failed in none of the 24 runs.
The load grew between the seeds, and only seed 3 had all of it, such as the late expiry, the slow clock and replacements across shards. All records were judged by the present rules.
Seed 1 also showed two false alarms, which were mended: six holds that the load itself had not released, and one true error of the agent about a deleted snapshot.

| Configuration | Faults | Calls | Snapshots | Checkpoints | Violations |
|---|--:|--:|--:|--:|--:|
| `plain` | 248 | 181,409 | 24,171 | 12,443 | 428 |
| `secure` | 252 | 171,723 | 21,295 | 11,405 | 407 |
| `growth` | 241 | 192,542 | 27,041 | 14,042 | 487 |
| `clocks` | 241 | 201,676 | 26,522 | 13,221 | 730 |
| `window` | 245 | 177,017 | 23,291 | 12,267 | 708 |
| `postgres` | 209 | 203,130 | 20,223 | 12,770 | 391 |
| `five` | 241 | 206,888 | 28,829 | 15,333 | 751 |
| `lasting` | 209 | 231,113 | 17,961 | 14,645 | 271 |
| All | 1,886 | 1,565,498 | 189,333 | 106,126 | 4,173 |

Every violation is of a kind below, and each kind has a reproduction. A kind that few runs show can be missed by one seed, so let its reproduction say whether it is fixed.

| Kind | Promises | Bug | Violations | Runs |
|---|---|---|--:|--:|
| `kept`: a publish is delayed, or moved from an unfenced host | 1, 11, 13, 46 | R1 | 285 | 24 |
| `kept`: a frozen push | 1, 11, 13, 47 | R1, R16 | 179 | 24 |
| `kept`: each has a root of its own | 1, 13, 27, 46 | R2 | 8 | 1 |
| `kept`: a fork with an unrelated label | 1, 13, 46, 49 | R4 | 58 | 6 |
| `kept`: an expiry arrives after a later one | 1, 13 | R3 | 37 | 7 |
| `kept` and `replaced`: a squash's copy is deleted | 1, 13, 28, 53 | R5 | 2 | 2 |
| `ages` | 27 | F8 | 3 | 1 |
| `checkpoint_tokens`: a repeat after a deletion | 19, 65 | A8 | 332 | 24 |
| `checkpoint_tokens`: two snapshots of one token | 5, 65 | F1 | 24 | 14 |
| `same_answer`: `SetName` or `SetExpiry` | 5, 19, 21 | F2 | 84 | 3 |
| `layer_not_sealed`, or exit code 4, after a false 404 | 23, 43 | K5 | 2,972 | 21 |
| `squash` exits with 2, after a false 404 | 43 | F5 | 19 | 12 |
| An alarm, or `prune` exits with 2, after a false 404 | 36, 43 | F6 | 11 | 9 |
| `prune` exits with 2 | 11, 54 | F7 | 118 | 5 |
| `others_serve`: a node gets errors for every layer | 37 | K6 | 11 | 6 |
| `others_serve`: a node reaches only the store and the database | 37 | K7 | 3 | 3 |
| `reasons`: an error with no reason | 11 | K67 | 15 | 7 |
| `refused`: its key was revoked 7 s before | 75 | F3 | 12 | 3 |

No other rule was broken. No DELETE was sent for a layer that had a reference, no read or restore had wrong bytes, no answer was stale, and no process crashed.
The longest wait for the cluster or for a load's calls was 53 s, and the longest takeover after a lasting fault 21 s.

### While the fixes were landing

Six configurations were added, and each showed its known bugs on code from before their fixes: `losses` K4, R14 and E17, `disks` E1, `failover` E7, `mappings` A2, and `disasters` C12. `pgdisasters` has not been seen to catch a bug.
About twenty shorter runs of single configurations followed the fixes, with seeds up to 27. They were also the trials of the new configurations, and are not counted here.

### At 5c32f5d, with seed 31

All 14 configurations ran, with **160 s of faults each, and not the usual 300 s**, on 32 cores whose load average was between 40 and 230.

| Configuration | Faults | Calls | Snapshots | Checkpoints | Violations |
|---|--:|--:|--:|--:|--:|
| `plain` | 48 | 44,873 | 6,031 | 3,456 | 0 |
| `secure` | 44 | 55,059 | 7,378 | 4,186 | 0 |
| `growth` | 41 | 49,072 | 7,124 | 4,511 | 0 |
| `clocks` | 38 | 56,310 | 7,125 | 3,806 | 0 |
| `window` | 51 | 48,706 | 5,869 | 3,261 | 0 |
| `postgres` | 44 | 35,377 | 3,573 | 1,627 | 0 |
| `five` | 50 | 49,549 | 6,876 | 3,654 | 0 |
| `lasting` | 41 | 46,851 | 5,864 | 4,033 | 0 |
| `disks` | 43 | 48,053 | 5,814 | 2,748 | 0 |
| `losses` | 33 | 55,497 | 7,582 | 3,245 | 4 |
| `failover` | 46 | 18,239 | 2,176 | 1,026 | 0, but too little was tried |
| `mappings` | 57 | 2,048 | 720 | 720 | 0 |
| `disasters` | 27 | 32,667 | 2,829 | 1,201 | 0 |
| `pgdisasters` | 29 | 57,846 | 3,091 | 1,521 | 0, after a rule was mended |
| All | 592 | 600,147 | 72,052 | 38,995 | 4 |

None of the kinds of violation at 1d1ce3a came again.

| Kind | Promises | Bug | Violations |
|---|---|---|--:|
| `only_time`: `prune` exits with 2 | 11, 54 | New. While a layer is really lost, `prune` rightly deletes nothing, but its exit code says that the request is wrong. | 4 |

- `failover` was run twice. The first run failed in the checker's own promotion of the standby. The second broke no rule, but **does not count as a pass**, because a rule deleted only 9 of the 10 checkpoints that a run must see go.
- `pgdisasters` first reported one violation, which was [a mistake of a new rule](reviews-of-the-promise-check.md#changes-to-the-rules). The same record is clean by the mended rule.
- No rule judges these, which were seen too: `backup restore` exits with 1 at a single lost reply or false 404, and once said falsely that the cluster was running. The pause after an unclean stop once could not be ended for 65 s.

### At 3ff9230, with seed 32

Only `disasters` ran, for 120 s, with 24 faults and 39,193 calls. One more report, of `no_needless_pause`, was the other mistake of a new rule.

| Kind | Promises | Bug | Violations |
|---|---|---|--:|
| `leaves_first` | 10 | New, and probably from the fix of C5. After a restore, layers that the old cluster was about to delete count as missing. Once that loss was accepted, a parent's object was deleted before its child's. Neither had a reference. | 2 |

### At 649b484, with seed 33

A second model ran all 14 configurations to their end, with the usual 300 s of faults, on 32 cores whose load average was between 50 and 260. The checker failed in none.
The records were judged again by [the tightened rules](reviews-of-the-promise-check.md#the-second-readers-verdict), with the same result. The tightenings that change the load, or what is recorded, were not in this run.

| Configuration | Faults | Calls | Snapshots | Checkpoints | Violations |
|---|--:|--:|--:|--:|--:|
| `plain` | 77 | 68,339 | 7,224 | 3,543 | 0 |
| `secure` | 76 | 60,663 | 6,196 | 3,055 | 0 |
| `growth` | 78 | 73,699 | 8,145 | 3,401 | 0 |
| `clocks` | 81 | 69,779 | 7,928 | 3,716 | 1 |
| `window` | 74 | 60,994 | 6,068 | 3,181 | 0 |
| `postgres` | 90 | 52,993 | 6,245 | 3,012 | 0 |
| `five` | 85 | 73,679 | 9,698 | 4,215 | 0 |
| `lasting` | 77 | 74,222 | 8,349 | 5,004 | 0 |
| `disks` | 93 | 81,914 | 8,649 | 4,282 | 0 |
| `losses` | 48 | 83,719 | 11,183 | 4,409 | 0 |
| `failover` | 82 | 26,334 | 2,463 | 987 | 0 |
| `mappings` | 101 | 3,290 | 1,174 | 1,173 | 0 |
| `disasters` | 51 | 84,444 | 6,318 | 2,748 | 5 |
| `pgdisasters` | 58 | 94,895 | 3,918 | 1,769 | 3 |
| All | 1,071 | 908,964 | 93,558 | 44,495 | 9 |

| Kind | Promises | Bug | Violations |
|---|---|---|--:|
| `ages`: an ancestor on another shard | 27 | **New, and open at this commit:** [a slow new leader backdates snapshots](bugs/a-slow-new-leader-backdates-snapshots.md). One was dated 3.5 s before its ancestor's snapshot. No rule judges the 70 others that were dated early, by up to 40 s. Nothing was deleted for it. | 1 |
| `leaves_first` | 10 | That of seed 32: [layers that were given up were deleted in no order](bugs/layers-that-were-given-up-were-deleted-in-no-order.md). Each pair had lost its last reference just before a restore. | 8 |

No confirmed snapshot or hold was lost, no DELETE was sent for a layer that had a reference, no read had wrong bytes, and no process crashed.

- `losses` held, although `prune` still had the wrong exit code at this commit. None of the commands that are judged met an alarm.
- **`failover` passed for the first time, with exactly the 10 deletions by a rule that it must see,** so another run may well end as "too little was tried". Two callers count those deletions, and each looks once, 3 to 8 s after its last publish.
  The next fault begins 0.5 to 4 s after the last, and after a failover each shard waits 3 s before it answers. To see that, seed 31 was repeated for 160 s: no pin, new layer or publish succeeded during 112 of those seconds, only 11 looks were made, and they saw 6 deletions.
  That run broke no rule and is no pass. The rule had caught up by the last audit. The limit and the timing are unchanged.
- To try the tightened check, `plain`, `disks` and `disasters` also ran for 100 s with seed 34. They broke no rule, in 79 faults and 82,526 calls, and `doctor.py` caught all its 57 lies.

### At a2f8ee0, with seed 33

Four configurations ran again on later fixes, with the tightened check and 300 s of faults.

| Configuration | Faults | Calls | Violations |
|---|--:|--:|--:|
| `plain` | 84 | 107,799 | 0 |
| `losses` | 51 | 137,989 | 0 |
| `disasters` | 51 | 74,689 | 25 |
| `pgdisasters` | 59 | 83,189 | 2 |

All 27 are the same `leaves_first`, after a restore and `gc accept-loss`. **Its fix, 6bb6151, came after both of these runs.**

### At 09dd37a, with seed 32

The run that first showed `leaves_first` was repeated on its fix: `disasters` for 120 s, with one restore. It broke no rule, in 24 faults and 37,778 calls. The longer runs with seed 33 were not repeated.

### At 18165dc, with seed 34

Someone who wrote none of the fixes ran all 14 configurations once, to their end, with the tightened check and 300 s of faults, on 32 cores whose load average was between 17 and 382. The checker failed in none.

| Configuration | Faults | Calls | Snapshots | Checkpoints | Violations |
|---|--:|--:|--:|--:|--:|
| `plain` | 81 | 94,735 | 10,877 | 5,656 | 0 |
| `secure` | 88 | 92,419 | 11,591 | 6,292 | 0 |
| `growth` | 87 | 102,649 | 13,600 | 6,935 | 0 |
| `clocks` | 79 | 106,436 | 14,767 | 7,804 | 0 |
| `window` | 86 | 90,655 | 11,874 | 6,670 | 0 |
| `postgres` | 89 | 61,998 | 7,884 | 4,333 | 0 |
| `five` | 79 | 95,636 | 11,841 | 5,694 | 1 |
| `lasting` | 83 | 87,616 | 10,599 | 6,808 | 0 |
| `disks` | 79 | 88,908 | 9,926 | 4,976 | 0 |
| `losses` | 57 | 112,327 | 14,941 | 6,133 | 0 |
| `failover` | 96 | 32,665 | 3,880 | 1,650 | 0 |
| `mappings` | 101 | 3,702 | 1,276 | 1,273 | 0 |
| `disasters` | 57 | 82,096 | 9,855 | 4,220 | 0 |
| `pgdisasters` | 56 | 78,688 | 7,134 | 3,239 | 0 |
| All | 1,118 | 1,130,530 | 140,045 | 71,683 | 1 |

| Kind | Promises | Bug | Violations |
|---|---|---|--:|
| `right_files`: a volume shows an earlier snapshot than its last confirmed checkpoint | 69 | **New, and open at this commit.** It is a wrong answer, and probably comes from 99c4cf3, a fix of K26. | 1 |

In `five`, a host was cut off just as a volume's 13th checkpoint was published. The agent confirmed that checkpoint when the call's 3 s were over. Twelve seconds later, while nodes were down and the host was being fenced, `ListVolumes` still named the 12th, with no error. The host had not rebooted.
The 13th was not lost, and was later restored with the right bytes. But a caller who closes the volume and opens the snapshot that it showed goes on without confirmed writes.

It has [since been fixed](bugs/a-volume-named-the-checkpoint-before-its-last.md), and the check has not run on that fix. The cause was found by reading. `advance`, in `volume/publish.go`, waits for the new hold's proof before it records the snapshot. If that wait fails, `publish` confirms the snapshot all the same, and `Status` names the one before until a try in the background succeeds.
A fork that names no snapshot takes it from `Status` too, so it could start from the earlier checkpoint. A full state disk leads to the same state. The check saw neither, and it looks at a volume's snapshot only after a fence or a reboot.

No other rule was broken. `leaves_first` did not come again in `disasters` or `pgdisasters`, and `failover` saw 24 deletions by a rule, of the 10 that it needs. `ages` held in this run, but its bug was still open at this commit.

### At 5afa8e0, with seed 35

Someone who wrote none of the fixes ran all 14 configurations once, with 300 s of faults, on 32 cores whose load average was between 30 and over 300.

| Configuration | Faults | Calls | Snapshots | Checkpoints | Violations |
|---|--:|--:|--:|--:|--:|
| `plain` | 81 | 94,365 | 11,186 | 5,844 | 0 |
| `secure` | 78 | 87,683 | 10,580 | 5,873 | 0 |
| `growth` | 77 | 89,985 | 12,173 | 6,951 | 0 |
| `clocks` | 79 | 74,648 | 8,802 | 3,590 | 51 |
| `window` | 77 | 62,840 | 7,011 | 3,298 | 0 |
| `postgres` | 79 | 49,832 | 5,759 | 2,926 | 0 |
| `five` | 78 | 56,528 | 6,056 | 2,656 | 0 |
| `lasting` | 79 | 57,523 | 6,547 | 2,957 | 0, but too little was tried |
| `disks` | 83 | 60,104 | 5,066 | 2,249 | 0 |
| `losses` | 53 | 50,872 | 4,176 | 1,300 | 0, but too little was tried |
| `failover` | 85 | 20,915 | 1,768 | 647 | 0 |
| `mappings` | 104 | 2,854 | 974 | 974 | 0 |
| `disasters` | 57 | 63,053 | 5,240 | 2,251 | 0 |
| `pgdisasters` | 56 | 84,742 | 7,151 | 3,246 | 0 |
| All | 1,066 | 855,944 | 92,489 | 44,762 | 51 |

| Kind | Promises | Bug | Violations |
|---|---|---|--:|
| `true_refusals`: `ResumeCollector` gets `invalid_argument` | 23 | **New, and fixed by f608ed3:** [the shards were only settling](bugs/resuming-was-called-invalid-while-shards-settled.md) after an unclean stop, which took them a few more seconds. The refusal was final, and said that they had gone back in time. | 4 |
| `pruned` | 46 | It followed from that. The check took the refusal as final, so its own pause stayed on every shard until the end of the run. | 45 |
| `reclaimed` | 6, 30 | The same. | 1 |
| `recovers`: the last audit did not end | 34 | The same. | 1 |

No confirmed snapshot or hold was lost, no DELETE was sent for a layer that had a reference, no read had wrong bytes, and no process crashed. The last audit of `clocks` did not get to its end.

**`lasting` and `losses` are no passes.** They saw only 7 and 4 of the 10 deletions by a rule that a run must see within seconds of its publishes. Both ran while the machine was at its busiest. In `lasting`, a volume's line had up to 57 checkpoints at a time, and in both the rule had caught up by the last audit. The limit is unchanged.

All records but that of `clocks` were judged again by [the rules as they were tightened afterwards](reviews-of-the-promise-check.md#the-third-readers-verdict), with the same result, and `dated` found nothing in `clocks`. What needs new events in the record was not in this run.
Trials of those rules showed that `GetCollector` reads the pause and the ownership state [at different moments](bugs/the-collectors-status-was-of-two-moments.md). Just after a crash, it said 11 times that a shard was past its check of the records and not paused, which was never so at one time. That too was fixed by f608ed3.

### On later fixes, with seeds 36 to 38

Some configurations ran while the next fixes were landing, with the tightened check and 300 s of faults. `syncs` is new. The checker failed in none.

| Commit | Seed | Configuration | Faults | Calls | Violations |
|---|--:|---|--:|--:|--:|
| 034836d | 36 | `lasting` | 82 | 78,950 | 0 |
| 034836d | 36 | `disks` | 83 | 72,946 | 0 |
| 034836d | 36 | `losses` | 64 | 87,005 | 0 |
| 034836d | 36 | `syncs` | 69 | 68,522 | 1 |
| c147c1a | 37 | `plain` | 80 | 88,719 | 0 |
| c147c1a | 37 | `secure` | 85 | 83,284 | 11 |
| c147c1a | 37 | `clocks` | 77 | 95,510 | 0 |
| c147c1a | 37 | `disasters` | 58 | 73,320 | 0 |
| 3f873a3 | 38 | `window` | 79 | 85,329 | 0 |
| 3f873a3 | 38 | `disasters` | 59 | 69,700 | 0 |
| 3f873a3 | 38 | `pgdisasters` | 52 | 50,229 | 4 |

| Kind | Promises | Bug | Violations |
|---|---|---|--:|
| `recovers`: `status` reports a failed volume, in `syncs` | 34 | **New, and fixed by f608ed3:** [a power cut undid the close of a volume](bugs/a-power-cut-undid-the-close-of-a-volume.md). | 1 |
| `reclaimed`: a hold of a host, in `secure` | 30, 68 | **New, and fixed by f608ed3:** [failovers made a rebooted host's earlier life look alive](bugs/failovers-made-an-earlier-life-look-alive.md). | 10 |
| `recovers`: `status` reports a silent host, in `secure` | 34 | The same. | 1 |
| `recovers`: a node exits, in `pgdisasters` | 35 | **New, and fixed by fac20ce:** [a false 404 bound a new node to the cluster before a restore](bugs/a-false-404-bound-a-new-node-to-the-old-cluster.md). | 4 |

None of them lost anything. `doctor.py` caught all its 59 lies. Each of the five bugs of seeds 35 to 38 has a test that its journal file names, and the next run had all five fixes.

### At 00ea9c5, with seed 39

Someone who wrote none of the fixes ran all 15 configurations once, to their end, with 300 s of faults, on 32 cores whose load average was between about 40 and 230.

| Configuration | Faults | Calls | Snapshots | Checkpoints | Violations |
|---|--:|--:|--:|--:|--:|
| `plain` | 85 | 86,392 | 9,798 | 5,622 | 0 |
| `secure` | 84 | 81,961 | 9,650 | 5,024 | 0 |
| `growth` | 80 | 89,019 | 11,286 | 5,822 | 0 |
| `clocks` | 82 | 96,290 | 11,718 | 5,934 | 0 |
| `window` | 82 | 85,745 | 10,174 | 5,475 | 0 |
| `postgres` | 91 | 65,231 | 8,014 | 4,963 | 0 |
| `five` | 84 | 103,567 | 13,735 | 6,836 | 0 |
| `lasting` | 79 | 102,138 | 10,879 | 7,039 | 0 |
| `disks` | 85 | 85,834 | 8,953 | 4,383 | 8 |
| `losses` | 57 | 127,316 | 16,419 | 7,648 | 0 |
| `failover` | 96 | 31,188 | 3,285 | 1,381 | 0 |
| `mappings` | 104 | 5,298 | 1,379 | 1,379 | 0 |
| `disasters` | 62 | 75,018 | 7,557 | 3,032 | 0 |
| `pgdisasters` | 54 | 74,238 | 5,290 | 2,365 | 3 |
| `syncs` | 68 | 85,708 | 4,276 | 1,974 | 0, but too little was tried |
| All | 1,193 | 1,194,943 | 132,413 | 68,877 | 11 |

| Kind | Promises | Bug | Violations |
|---|---|---|--:|
| `only_time`: a checkpoint gets `not_found`, in `pgdisasters` | 11, 65 | **New, and open at this commit:** [a checkpoint just after a restore is refused](bugs/a-checkpoint-just-after-a-restore-is-refused.md), until the agent's next heartbeat. Later checkpoints saved every write. | 3 |
| `leaves_first`, in `disks` | 10 | [A mistake of the recorder](reviews-of-the-promise-check.md#the-fifth-readers-verdict). | 8 |

No confirmed snapshot or hold was lost, no DELETE was sent for a layer that had a reference, no read had wrong bytes, and no process crashed. None of the five bugs of seeds 35 to 38 came again.

- In `disks`, the store's disk failed during one DELETE of 20 keys. The shard took 8 as deleted, which had never been uploaded, sent the other 12 again, and later deleted the parent of the 8.
  That record lacks the reply, so it cannot be judged again, and it is only inferred that the store confirmed the 8. With the mended recorder, the same binary ran `disks` with the same seed (84 faults, 76,059 calls),
  and for 200 s with only kills and a failing store (61 faults, 37,401 calls). Both runs had replies that confirmed only some keys, and neither broke a rule.
- **`syncs` is no pass.** It broke no rule, but saw only 6 of the 10 deletions by a rule that a run must see, against 27 with seed 36. Both looks that saw any were in the first 11 s.
  The operator then had to end 15 pauses after unclean stops, and the store's syncs often failed. The rule had caught up by the last audit. It is not known whether reading each successor before a deletion, which is new, has a part in that. The limit is unchanged, and the run was not repeated.
- `doctor.py` caught all its 60 lies.

### At 902e18d, with seed 42

Someone who wrote none of the fixes ran all 15 configurations once, to their end, with 300 s of faults, on 32 cores whose load average was between 35 and over 300. **No promise was broken,** and the checker failed in none.

| Configuration | Faults | Calls | Snapshots | Checkpoints | Violations |
|---|--:|--:|--:|--:|--:|
| `plain` | 80 | 96,485 | 11,646 | 5,753 | 0 |
| `secure` | 76 | 87,645 | 9,430 | 5,229 | 0 |
| `growth` | 82 | 87,595 | 10,795 | 5,103 | 0 |
| `clocks` | 80 | 99,311 | 12,443 | 6,681 | 0 |
| `window` | 75 | 57,547 | 4,983 | 2,263 | 0 |
| `postgres` | 77 | 46,500 | 4,797 | 2,153 | 0 |
| `five` | 77 | 61,689 | 6,033 | 2,485 | 0 |
| `lasting` | 76 | 64,237 | 7,080 | 3,501 | 0 |
| `disks` | 79 | 76,662 | 6,297 | 2,671 | 0 |
| `losses` | 63 | 75,919 | 8,325 | 3,342 | 0 |
| `failover` | 82 | 22,151 | 1,892 | 760 | 0 |
| `mappings` | 103 | 3,855 | 941 | 941 | 0 |
| `disasters` | 52 | 66,398 | 3,947 | 1,692 | 0 |
| `pgdisasters` | 51 | 52,759 | 4,048 | 2,017 | 0 |
| `syncs` | 56 | 64,256 | 2,749 | 1,179 | 0 |
| All | 1,109 | 963,009 | 95,406 | 45,770 | 0 |

`failover` saw exactly the 10 deletions by a rule that it needs, and `syncs` 13. This was the last run with the old way of counting them.

### Why three runs saw too few deletions by a rule

The check was at fault, and [has been mended](reviews-of-the-promise-check.md#counting-the-deletions-by-a-rule). The rule was late during faults, which promise 7 allows, but no run shows it stuck.

- In `syncs` with seed 39, deletion was paused or the shards were down for four fifths of the time. Only 12 s had no fault of a node or the store either, in pieces of under 5 s.
  A pass of the rule reads the newest snapshots of all lines before it deletes, which takes longer than that on a busy machine. When the seed was repeated, the rule had caught up 4 s after the last pause.
- The records of `lasting` and `losses` with seed 35 are gone, so their cause is inferred: each chain was looked at only once, within 8 s. With the same seed, `losses` now sees 150 deletions.
  In the new configuration `retention`, the rule deleted during each lasting fault. That took 14 to 39 s, while the store also lost replies.

The `leaves_first` of `disks` with seed 39 was indeed the recorder's mistake. The store of 00ea9c5 was given a batch of 12 objects and 8 absent keys on a disk that had failed.
It called the 8 deleted and gave an error for each of the 12, which is just how the shard had divided them.

### The four new configurations, and the mended count

These runs had 300 s of faults, but for two with 400 s, and `syncs` with its further faults. The seeds are those of `check.py`, where 3914 is `syncs` of seed 39. The load average was between 50 and over 300.

| Commit | Seed | Configuration | Faults | Calls | Violations |
|---|--:|---|--:|--:|--:|
| 902e18d | 4315 | `backups` | 61 | 76,965 | 1 |
| 902e18d | 4316 | `upgrade` from 1d1ce3a | 69 | 75,434 | 0 |
| 902e18d | 4318 | `upgrade` from 5afa8e0, with the usual load | 85 | 67,446 | 0 |
| 902e18d | 4317 | `moves` | 42 | 46,809 | 1 |
| 902e18d | 4319 | `retention` | 64 | 56,443 | 0 |
| 902e18d | 3914 | `syncs`, with only the further looks | 63 | 76,517 | 0, but too little was tried |
| 902e18d | 3914 | `syncs`, with faults of nodes that wait for the rule | 109 | 154,671 | 0 |
| 8e432f6 | 3914 | `syncs`, where the other faults wait too, as they do now | 89 | 140,528 | 0 |
| 8e432f6 | 3509 | `losses` | 54 | 69,772 | 0 |
| 8e432f6 | 4415 | `backups`, for 400 s | 72 | 57,830 | 1 |
| 8e432f6 | 4420 | `backups` on PostgreSQL, for 400 s | 80 | 64,414 | 0 |
| A draft of 31b57a7 | 4317 | `moves` | 54 | 58,680 | 0 |
| c7368d3 | 4501 | `secure` | 86 | 61,525 | 0 |
| c7368d3 | 4515 | `backups` | 57 | 91,064 | 0 |
| c7368d3 | 4516 | `upgrade` from 1d1ce3a | 66 | 71,414 | 2,601 |
| c7368d3 | 4516 | `upgrade` from 902e18d, with the usual load | 89 | 72,625 | 0 |
| c7368d3 | 4522 | `upgrade` from 902e18d | 74 | 75,349 | 0 |
| 7a11791 | 4500 | `plain` | 87 | 70,652 | 0 |
| 7a11791 | 4315 | `backups` | 57 | 77,030 | 0 |
| 7a11791 | 4516 | `upgrade` from 1d1ce3a, with the mended sandboxes | 67 | 87,490 | 0 |
| 7a11791 | 4517 | `moves` | 62 | 60,060 | 0 |
| 7a11791 | 4518 | `retention` | 70 | 75,910 | 0 |

| Kind | Promises | Bug | Violations |
|---|---|---|--:|
| `names`: a name points to a snapshot that the restore has lost, and then goes, in `backups` | 23, 26 | **New, and fixed by 5a3a773:** [reads during a recovery were contradicted by it](bugs/reads-during-a-recovery-are-contradicted-by-it.md). | 2 |
| `recovers`: a replica never catches up, in `moves` | 34 | K23, **fixed by 31b57a7:** [an outdated member list started a second history](bugs/an-outdated-member-list-starts-a-second-history.md). The bucket stopped it, but its leader, which was also a real member, still lagged after 180 s. That ended the run. | 1 |
| `only_time`: a checkpoint is refused, in `upgrade` | 11, 65 | A mistake of the new configuration. An agent was killed whole after its upgrade, and [refused as it should](../docs/how-to/agent.md#if-the-mount-ends), but the sandboxes did not know what to do. [They now do](reviews-of-the-promise-check.md#counting-the-deletions-by-a-rule). | 2,600 |
| `recovers`: the hosts take no checkpoint, in `upgrade` | 34 | The same. | 1 |

No confirmed snapshot or hold was lost, no DELETE was sent for a layer that had a reference, no read had wrong bytes, and no process crashed.
To see that `backups` can fail, it also ran on 5afa8e0, which has no reserves. After two restores, 9 squashed snapshots were gone there, and a name was missed 17 times. `doctor.py` caught all its 63 lies.

### At 72e6232, with seed 46

Someone who wrote none of the fixes ran all 19 configurations once, to their end, with 300 s of faults, on 32 cores whose load average was between 60 and 370. The disk was so busy that many listings took longer than the callers' 2.5 s.

| Configuration | Faults | Calls | Snapshots | Checkpoints | Violations |
|---|--:|--:|--:|--:|--:|
| `plain` | 77 | 81,457 | 9,061 | 5,144 | 0 |
| `secure` | 79 | 84,761 | 9,237 | 4,699 | 3 |
| `growth` | 73 | 93,017 | 10,670 | 4,904 | 0 |
| `clocks` | 69 | 92,670 | 11,266 | 5,634 | 0 |
| `window` | 75 | 54,530 | 3,391 | 1,148 | 0 |
| `postgres` | 82 | 35,691 | 3,451 | 1,383 | 0 |
| `five` | 65 | 58,605 | 3,955 | 1,310 | 0 |
| `lasting` | 73 | 44,662 | 5,128 | 1,859 | 1 |
| `disks` | 84 | 73,227 | 6,034 | 2,567 | 0 |
| `losses` | 52 | 52,601 | 5,344 | 1,841 | 0 |
| `failover` | 65 | 22,766 | 1,427 | 529 | 1 |
| `mappings` | 104 | 2,575 | 459 | 455 | 0 |
| `disasters` | 55 | 32,836 | 2,148 | 1,126 | 0 |
| `pgdisasters` | 59 | 11,365 | 1,340 | 1,287 | 15 |
| `syncs` | 83 | 117,125 | 6,386 | 2,734 | 0 |
| `backups` | 55 | 12,311 | 1,351 | 964 | 0, but too little was tried |
| `upgrade` | 70 | 50,561 | 1,725 | 723 | 0 |
| `moves` | 60 | 52,692 | 5,803 | 2,228 | 0 |
| `retention` | 60 | 66,826 | 7,145 | 4,073 | 0 |
| All | 1,340 | 1,040,278 | 95,321 | 44,608 | 20 |

| Kind | Promises | Bug | Violations |
|---|---|---|--:|
| `only_time`: a fork gets `not_granted`, in `secure` | 11, 65, 74 | **New, and since fixed by 1fa13fa:** [a fork of a volume's latest checkpoint was refused](bugs/a-fork-of-the-latest-checkpoint-was-refused.md). Nothing was lost. | 3 |
| `never_early` and `listed`, in `pgdisasters` | 1, 4, 7, 9, 23, 24 | [A mistake of the recorder](reviews-of-the-promise-check.md#the-seventh-readers-verdict), which lacked one deletion. | 15 |
| `pruned`, in `failover` | 46 | A mistake of the check, which waited for 14 s after the faults, and not for 90 s. | 1 |
| `recovers`, in `lasting` | 35 | A mistake of the check. No process had crashed, but a log named the layer `l3-03d1ak5l4upanict`. | 1 |

- In `secure`, a host was cut off just after a publish. Its agent confirmed the checkpoint and named it, but a fork of it cited only the hold of the checkpoint before.
  That needs no fault: of 130 forks of a volume that was taking checkpoints, 37 were refused, and of 41 between its checkpoints, none.
- In `pgdisasters`, all 15 are about one snapshot, checkpoint 201 of a sandbox. Its user was deleting all below 203 in order, had the answer for 200, and exited 0.1 s later. 201 went, and 202 stayed.
  The catalog is gone, so **it is only inferred** that the user's call deleted it.
- In `failover`, the standby took up to 50 s to start, and one look waited for 152 s. The load then deleted the chain, so it is not known when the rule would have pruned it. Another chain of the same age was pruned 26 s after the faults.
- **`backups` is no pass,** although the check of that commit called it one. In it and in `pgdisasters`, the first restore stopped the load's machines before they had pinned anything.

The records were judged again by the tightened rules, which accused nothing more. `doctor.py` caught all its 78 lies.

### Disasters with grants and retention, and the mended check

`tenants` and `pgtenants` are new. Three configurations of seed 46 also ran with the mended check, on the same program. The seeds are those of `check.py`. Each run had 300 s of faults but for the first, and from the third on its files were in memory.

| Commit | Seed | Configuration | Faults | Calls | Violations |
|---|--:|---|--:|--:|--:|
| 72e6232 | 4619 | A draft of `tenants`, for 200 s | 37 | 74,856 | 202 |
| 72e6232 | 4619 | A draft of `tenants` | 53 | 83,079 | 0 |
| 72e6232 | 4620 | `pgtenants` | 56 | 76,972 | 0 |
| 72e6232 | 4619 | `tenants` | 55 | 75,089 | 0 |
| 72e6232 | 4610 | `failover` | 100 | 29,444 | 0 |
| 72e6232 | 4613 | `pgdisasters` | 59 | 79,565 | 0 |
| 72e6232 | 4615 | `backups` | 56 | 69,208 | 0 |

The 202 were a mistake of the draft. A host that pins a lost snapshot gets `not_granted`, which hides from it whether the snapshot exists. That now counts as `not_found`, by which the same record is clean.
To see that `tenants` can fail, it also ran on a build whose retention waits for no pause. There, 3 snapshots expired whose later expiries had been lost.

### At 7b6a07d, with seed 47

Four configurations ran once, with the mended check and 300 s of faults.

| Configuration | Faults | Calls | Violations |
|---|--:|--:|--:|
| `secure` | 87 | 84,554 | 0 |
| `backups` | 61 | 106,534 | 1 |
| `tenants` | 59 | 109,361 | 0 |
| `pgtenants` | 61 | 102,485 | 0 |

| Kind | Promises | Bug | Violations |
|---|---|---|--:|
| `recovers`: the hosts take no checkpoint, in `backups` | 34, 71 | **New, and since fixed by 44c2880:** [a lost merge stopped every checkpoint](bugs/a-lost-merge-stopped-every-checkpoint.md). After a forced start, one volume of six could not be saved for 180 s, which ended the run. | 1 |

That volume's last checkpoints were among the lost commits, and its host had lost its cache. Its agent got no URL to read a layer, because the shard called the hold neither live nor released.
That lasted until `gc resume`, which deletes the lost layers. The cause was found later: the hold was a merge's, and had no proof yet. `secure` did not meet the refused fork again, which was not yet fixed.

### At 4c90fa8, with seed 48

Someone who wrote none of the fixes ran all 21 configurations once, with 300 s of faults, on 32 cores whose load average was between 50 and over 200. The check had [the eighth reader's tightenings](reviews-of-the-promise-check.md#the-eighth-readers-verdict).
**The check exited with 1.** All its violations were traced to three mistakes of its own, and none to the product. Every configuration ran to its end but `upgrade`, which so had no last audit.

| Configuration | Faults | Calls | Snapshots | Checkpoints | Violations |
|---|--:|--:|--:|--:|--:|
| `plain` | 84 | 86,493 | 9,848 | 4,732 | 0 |
| `secure` | 76 | 63,759 | 5,563 | 2,168 | 0 |
| `growth` | 78 | 74,127 | 8,161 | 3,626 | 0 |
| `clocks` | 75 | 76,849 | 9,171 | 4,093 | 0 |
| `window` | 78 | 74,305 | 7,622 | 3,051 | 1 |
| `postgres` | 85 | 50,597 | 5,697 | 2,655 | 0 |
| `five` | 79 | 83,767 | 9,456 | 4,528 | 0 |
| `lasting` | 84 | 72,033 | 8,147 | 4,129 | 0 |
| `disks` | 76 | 64,362 | 5,498 | 2,173 | 0 |
| `losses` | 57 | 80,010 | 9,521 | 3,693 | 0 |
| `failover` | 80 | 23,082 | 2,011 | 854 | 0 |
| `mappings` | 105 | 4,468 | 1,173 | 1,169 | 0 |
| `disasters` | 61 | 63,657 | 4,973 | 2,068 | 0 |
| `pgdisasters` | 56 | 54,674 | 4,920 | 2,439 | 0 |
| `syncs` | 86 | 110,806 | 6,482 | 2,871 | 0 |
| `backups` | 54 | 82,075 | 3,528 | 1,425 | 0 |
| `upgrade` | 62 | 58,018 | 8,002 | 3,502 | 313 |
| `moves` | 60 | 53,248 | 5,791 | 2,362 | 0 |
| `retention` | 65 | 74,005 | 7,742 | 4,207 | 0 |
| `tenants` | 55 | 90,355 | 6,336 | 1,307 | 0 |
| `pgtenants` | 55 | 70,051 | 7,460 | 2,346 | 0 |
| All | 1,511 | 1,410,741 | 137,102 | 59,398 | 314 |

| Kind | Promises | Cause | Violations |
|---|---|---|--:|
| `recovers`: a node exits by itself, in `upgrade` | 35 | After a restore, the check gave that node a disk of the cluster from before. It refused to run each time that it was started, as promise 85 demands. | 308 |
| `recovers`: the shards lack a replica, in `upgrade` | 34 | The same. That ended the run. | 1 |
| `only_time`: a checkpoint is refused, in `upgrade` | 11, 65 | These are the refusals that agent.md describes for the first end of an upgraded mount. The record had cut off the words by which the rule knows them. With those put back, it accuses nothing. | 4 |
| `true_refusals`: a pin gets `not_granted`, in `window` | 23, 74 | A host pinned a snapshot 31 s after its deletion, with a window of 20 s. The shard had forgotten it, and [that is the documented answer](../docs/how-to/security.md). | 1 |

No confirmed snapshot or hold was lost, no DELETE was sent for a layer that had a reference, no read had wrong bytes, and no process crashed. The two bugs of seeds 46 and 47 did not come again.

[The three mistakes were mended](reviews-of-the-promise-check.md#the-eighth-readers-verdict), and [have since been reviewed](reviews-of-the-promise-check.md#the-ninth-readers-verdict). By the mended rule, the record of `window` is clean.
With the mended check, `upgrade` ran once more with the same program and seed, to its end. It had 65 faults and 74,226 calls, and broke no rule. `doctor.py` caught all its 84 lies.
**The fixes that came after 4c90fa8 were not in this run.**

### At 1bec781, with seed 49

Someone who wrote none of the fixes ran all 21 configurations once, to their end, with 300 s of faults, on 32 cores whose load average was at times over 400.
**The check exited with 1.** It found one slight bug of the product, and two mistakes of its own.

| Configuration | Faults | Calls | Snapshots | Checkpoints | Violations |
|---|--:|--:|--:|--:|--:|
| `plain` | 68 | 70,917 | 6,333 | 2,791 | 0 |
| `secure` | 64 | 72,421 | 5,458 | 2,217 | 0 |
| `growth` | 70 | 72,304 | 7,050 | 3,293 | 0 |
| `clocks` | 60 | 83,459 | 7,227 | 3,227 | 2 |
| `window` | 72 | 50,175 | 3,663 | 1,206 | 0 |
| `postgres` | 84 | 40,892 | 3,825 | 1,523 | 0 |
| `five` | 78 | 43,147 | 4,225 | 1,522 | 0 |
| `lasting` | 65 | 46,515 | 5,046 | 1,946 | 0 |
| `disks` | 93 | 56,288 | 4,506 | 1,633 | 0 |
| `losses` | 34 | 29,058 | 3,058 | 750 | 0 |
| `failover` | 31 | 10,909 | 228 | 48 | 2 |
| `mappings` | 107 | 1,662 | 313 | 298 | 0 |
| `disasters` | 58 | 44,599 | 3,959 | 1,767 | 0 |
| `pgdisasters` | 58 | 52,228 | 3,850 | 1,958 | 0 |
| `syncs` | 80 | 112,819 | 5,680 | 2,455 | 0 |
| `backups` | 59 | 66,228 | 2,491 | 1,130 | 2 |
| `upgrade` | 65 | 64,586 | 4,047 | 1,695 | 0 |
| `moves` | 58 | 45,455 | 4,980 | 1,831 | 0 |
| `retention` | 64 | 58,740 | 6,510 | 2,852 | 0 |
| `tenants` | 59 | 80,516 | 6,612 | 1,495 | 0 |
| `pgtenants` | 59 | 77,040 | 4,924 | 1,243 | 0 |
| All | 1,386 | 1,179,958 | 93,985 | 36,880 | 6 |

| Kind | Promises | Cause | Violations |
|---|---|---|--:|
| `only_time`: `squash` exits with 4, in `backups` | 11, 54 | **New, and open at this commit.** A forced start or a restore took the `BeginChange` of a name's move, so the move rightly got `token_expired`. But exit code 4 says that asking again will not help, and it does. | 2 |
| `pruned`: a chain keeps 3 or 4 checkpoints, in `clocks` | 46 | A mistake of the check. A wrong clock made their writers begin up to 0.9 s early, and they were closer together than that, so [none was certainly newer](../docs/how-to/tenants.md#what-keep-last-keeps). | 2 |
| `recovers`: a fenced agent does not register again, in `failover` | 34 | A mistake of the check. PostgreSQL's standby took up to 35 s to start after each failover, so the fence itself took 220 s. The agent's 180 s were over before it was fenced. | 1 |
| `only_time`: `CreateVolume` gets `holder_fenced`, in `failover` | 11, 65 | The same. The check had given up waiting, and the refusal was true. | 1 |

No confirmed snapshot or hold was lost, no DELETE was sent for a layer that had a reference, no read had wrong bytes, and no process crashed.

The bug also showed outside the check, in `squash` and in `name set`. With 40 such commands under way during a restore, 46 exited with 4 in four runs, and each succeeded when it was run again. None failed if the nodes were only restarted.

[The two mistakes were mended](reviews-of-the-promise-check.md#the-ninth-readers-verdict), and the record of `clocks` is clean by the mended rule. `noresend` and `hasty` are new. These runs had 300 s of faults.

| Commit | Seeds | Configuration | Faults | Calls | Violations |
|---|--:|---|--:|--:|--:|
| 1bec781 | 49 | `clocks` | 66 | 65,813 | 0 |
| 1bec781 | 49 | `failover`, with the mended wait | 45 | 14,890 | 0, but too little was tried |
| 1bec781 | 49 | `failover`, also with faults that wait for the rule | 97 | 38,351 | 0 |
| 1bec781 | 49 | `syncs`, which shares those faults' code | 86 | 113,581 | 0 |
| 1bec781 | 49 to 53 | `noresend` | 536 | 83,039 | 0 |
| 1bec781 | 49 to 53 | `hasty` | 276 | 547,595 | 0 |
| 17536c0 | 54 | `noresend` | 125 | 19,805 | 0 |
| 17536c0 | 54 | `hasty` | 52 | 81,002 | 0 |
| 17536c0 | 54 | `tenants` | 60 | 79,750 | 0 |

`doctor.py` caught all its 99 lies. **Apart from the rows at 17536c0, the fixes that came after 1bec781 were not in these runs.**

### The last review of the check

Someone who wrote none of them reviewed the last changes to the check. [The verdicts](reviews-of-the-promise-check.md#the-tenth-readers-verdict) give the reasons.

| Commit | Change | Verdict |
|---|---|---|
| 041d879 | `pruned` under a wrong clock | It was less strict than it could be, and has been tightened. |
| 296e5cf | The wait for a host in `failover` | It is as strict towards the product. |
| 58d9929 | The last faults of `failover` | It is as strict. |
| 30a06cc | The ninth reader's tightenings | They are as strict, or stricter. |
| 6c070a4 | `noresend` and `hasty` | No earlier rule was weakened. Each had a gap of its own, and both have been closed. |
| 13f4799 | The excuse for an interrupted change | It was too wide, and also never matched the real message. It has been replaced. |

`doctor.py` caught all its 103 lies.

The reviewer also tried to break the fix in 13f4799. 36 users ran `squash`, `name set`, `name remove`, `retention set`, `quota set` and `snapshot expire` in loops, through one restore and one forced start.
21 of these commands got `token_expired`. All exited with 1, and none with 4. After the forced start, three runs of `squash NAME` exited with 3. The one that was looked at had lost the snapshot that the name pointed to, and succeeded when it was run again.

With the tightened check, the program of bbee3c7 ran with seed 51, in memory. `plain` (28 faults, 27,592 calls), `clocks` (26, 23,897) and `noresend` (39, 7,870) ran for 100 s while it was being changed.
`clocks` (52 faults, 49,287 calls), `hasty` (36, 75,808) and `mappings` (64, 2,598) then ran for 200 s. None broke a rule, and both runs exited with 0.

### At bbee3c7, with seed 50

The nine configurations that restore, force a start, move shards or upgrade ran once, with 300 s of faults and the check from before that review. **The check exited with 1.**

| Configuration | Faults | Calls | Violations |
|---|--:|--:|--:|
| `losses` | 55 | 88,033 | 0 |
| `disasters` | 57 | 58,295 | 0 |
| `pgdisasters` | 59 | 65,285 | 0 |
| `backups` | 58 | 88,619 | 0 |
| `upgrade` | 73 | 71,431 | 2 |
| `moves` | 60 | 56,541 | 0 |
| `tenants` | 57 | 100,677 | 0 |
| `pgtenants` | 53 | 67,072 | 0 |
| `hasty` | 49 | 67,823 | 0 |
| All | 521 | 663,776 | 2 |

| Kind | Promises | Cause | Violations |
|---|---|---|--:|
| `reasons`: an error with no reason, in `upgrade` | 11 | [K67](bugs/a-stopping-node-gave-answers-that-looked-final.md), in the previous version. A node that still ran 1d1ce3a gave that answer while it stopped for its upgrade. | 1 |
| `only_time`: `squash` exits with 1, in `upgrade` | 43 | The mistake of the check that the review had just found. The answer was right, and the mended rule does not accuse it. | 1 |

### The last run: at 67a0f82, with seeds 52 and 53

Someone who wrote none of the fixes ran all 23 configurations once with each seed, with 300 s of faults. The check was not changed after they began, and no run was repeated.
Twelve ran side by side, beside other tests, on 32 cores whose load average was mostly between 250 and 600. **Seed 52 had its files in memory,** and seed 53 on the disk.
**The check exited with 1 for both seeds.** It found two bugs of the product. Neither loses data, and one has since been fixed. Three other runs are no passes.

| Configuration | Faults, seed 52 | Calls | Violations | Faults, seed 53 | Calls | Violations |
|---|--:|--:|--:|--:|--:|--:|
| `plain` | 73 | 40,715 | 0 | 71 | 57,474 | 0 |
| `secure` | 73 | 34,686 | 0 | 73 | 47,986 | 0 |
| `growth` | 60 | 16,469 | 0 | 70 | 48,643 | 0 |
| `clocks` | 72 | 41,608 | 1 | 67 | 52,769 | 0 |
| `window` | 56 | 29,341 | 0, but too little was tried | 75 | 49,560 | 0 |
| `postgres` | 83 | 38,882 | 0 | 83 | 42,123 | 0 |
| `five` | 58 | 20,524 | 0, but too little was tried | 71 | 51,237 | 0 |
| `lasting` | 70 | 43,935 | 0 | 73 | 51,386 | 0 |
| `disks` | 77 | 57,311 | 0 | 84 | 57,844 | 0 |
| `losses` | 48 | 51,769 | 0 | 55 | 64,741 | 0 |
| `failover` | 106 | 40,963 | 0 | 104 | 39,445 | 0 |
| `mappings` | 99 | 2,005 | 0 | 100 | 2,527 | 0 |
| `disasters` | 58 | 55,204 | 0 | 56 | 58,130 | 0 |
| `pgdisasters` | 57 | 28,718 | 0 | 59 | 38,874 | 0 |
| `syncs` | 75 | 127,654 | 0 | 83 | 133,806 | 0 |
| `backups` | 59 | 68,588 | 0 | 54 | 58,511 | 0 |
| `upgrade` | 70 | 61,826 | 1 | 71 | 109,345 | 0 |
| `moves` | 55 | 35,076 | 0 | 52 | 42,486 | 0 |
| `retention` | 62 | 50,198 | 0 | 59 | 53,326 | 0 |
| `tenants` | 55 | 65,091 | 0 | 58 | 70,715 | 5 |
| `pgtenants` | 55 | 58,491 | 0 | 59 | 41,234 | 0 |
| `noresend` | 100 | 6,641 | 1 | 108 | 6,228 | 0 |
| `hasty` | 60 | 103,304 | 0 | 55 | 76,324 | 0 |
| All | 1,581 | 1,078,999 | 3 | 1,640 | 1,254,714 | 5 |

| Kind | Promises | Cause | Violations |
|---|---|---|--:|
| `dated`: a snapshot is dated 2.1 s early, in `clocks` with seed 52 | 27 | **New, and since fixed by 41f0551:** [a slow reply set the store's time back](bugs/a-slow-reply-set-the-stores-time-back.md), and a leader with a slow clock goes by that. | 1 |
| `reclaimed`: a hold of a host, in `noresend` with seed 52 | 30, 68 | **New, and open.** The hold of a memory file's image outlived its volume. | 1 |
| `reasons`: an error with no reason, in `upgrade` with seed 52 | 11 | K67 in the previous version, just as with seed 50. | 1 |
| `recovers`: `fsck` does not end within 180 s of a restore, in `tenants` with seed 53 | 34 | The store answered very slowly. That ended the run, which so had no last audit. | 1 |
| `every_shard_pauses`, in the same run | 7, 41 | A consequence. The record has a runbook only once it has ended, so the rule expected another kind of pause. With the runbook added it accuses nothing, and no layer was deleted after that restore. | 4 |

No confirmed snapshot or hold was lost, no DELETE was sent for a layer that had a reference, no read had wrong bytes, and no process crashed.

- **The early date** also shows outside the check. With a node that was 5 s slow, and a store whose replies to reads took 3 s, 5 of 24 publishes were dated up to 4.4 s early. Without the delay, none of 202 was.
  With the fix, none of 35 was, but `clocks` has not run on it. In the check, that snapshot's `latest_created_unix_ms` was right, and retention goes by that.
- **The hold** also shows outside the check, in 3 of 3 runs with `--no-resend`, and in none of 2 without. A server is killed while a process opens and closes a memory file, and the `OPEN` or `RELEASE` that it had read is lost.
  The record of that handle then stays, so every later server keeps the image for it. In the check, the hold stayed until the last audit released it, over six minutes after the volume's close.
- **`tenants` with seed 53 is no pass.** After the restore, the nodes logged 51 timeouts of the store and a slow disk 31 times, and small uploads took 1 to 2 s instead of 0.1 s. The shards settled after about 140 s and served again, but `fsck` had not ended 65 s later.
  No fault of the store was on, and the processors were saturated. So the load of the machine is the likely cause, but **that has not been shown.** After the other restores of these runs, `fsck` took up to 80 s.
- **`window` and `five` with seed 52 are no passes.** They broke no rule, but saw only 6 and none of the 10 deletions by a rule that a run must see during its faults. They made about half of the calls that they made with seed 53, where they saw 114 and 126.
  Every chain that was watched had been pruned within 30 s of the last fault's beginning.

**The commits after 67a0f82 were not in these runs.** So a model that had written some of the fixes ran ten of the 23 configurations at 9264d81, with seed 54. They had 630 faults and 829,567 calls.
Nine held: `clocks`, `retention`, `tenants`, `pgtenants`, `backups`, `disasters`, `five`, `moves` and `hasty`.

**`window` broke promises 7 and 41 once, by a fault of the rule.** The kernel resends what a killed node had written, which a script reproduced 9 s after a crash. The rule now asks when the connection was opened. After a crash of all nodes, while deletion was paused, a node sent a DELETE for a layer's object. That layer had already been deleted 16 s before the crash,
so no reference to it was left, and no other rule was broken.
