# The audit

Reviewers who wrote none of the system listed its promises, from its original specification, the README and `docs/`, and wrote [`lab/audit`](../../lab/audit). It records what clients send and get back while nodes fail under load,
and checks that record against each promise. It shares no code with [torture](../../docs/reference/guarantees.md). The reviewers read the product in order to call it, to avoid false alarms, and to plant bugs.

**[The latest audit](#the-latest-audit), at ffa6397, found no broken promise,** on one machine, against Ceph, or on separate machines with power cuts. P5 held there with every stall included.
[Earlier audits](../../journal/earlier-audits.md) found [several bugs](#the-findings), among them three ways to lose held layers after a forced start, which was then redesigned. P5 was missed in several of them, once on separate machines
in a stall whose cause is not known. See also [what was not audited](#what-was-not-audited).

| Test | What it does | In `make test` |
|---|---|---|
| `TestMainJob` | Checkpoints and restores under churn, over TLS, while nodes, disks and the store fail | 15 s of faults |
| `TestMainJobThroughLostDisks` | The same and the race for names, with no caller that lacks a ticket. All nodes are killed, all disks are rolled back, two are destroyed, and then all. | yes |
| `TestAudit` | Names, `prune`, the journal, heartbeats, the fence agent, files and lazy reads, under faults | 15 s of faults |
| `TestTenants` | Volumes on six agents, grants, API keys, encryption, quotas and retention, while agents, hosts, nodes and the store fail. It needs root and `/dev/fuse`. | 15 s of faults |
| `TestTrespass`, `TestTrespassWithGrants` | Try what [security.md](../../docs/how-to/security.md) forbids, with grants off and on | yes |
| `TestStuckKeys` | Has the store refuse some keys of each DELETE. Only their own ancestors may wait, and those must. | yes |
| `TestReshaping` | The main job and faults, while nodes, zones and shards are added, and nodes drained and removed | |
| `TestStatus` | Makes each trouble that `status`, `why` and `audit` should tell of | |
| `TestAttach` | Reads deleted snapshots with an NBD client of its own, under faults | |
| `TestRestoredBackup` | Salvages to a backup that was taken under load and faults | |
| `TestRecovery` | Under the load of callers without tickets, recovers every shard on one node. After the resume it does so again, on a disk that never saw that, and adds nodes. | |
| `TestRecoveryOfSomeShards` | Recovers one or two shards at a time, also while others are in doubt. Both tests kill nodes during the doubt. | |
| The other `TestRecovery…` | Recover one shard, on a disk that lacks a link, a seal, a whole shard or a host's registration | |

`make audit` runs them all, and `make audit AUDIT='-run MainJob -duration 1m -seed 7 -engine postgres'` varies that. A failure leaves the record and the logs in `$TMPDIR`. A seed picks the faults, but not the users' choices or anyone's timing.
With `-ceph`, `TestMainJob`, `TestAudit` and `TestTenants` keep the bucket in a new Ceph, and kill its gateway; `make ceph` installs that. If other work keeps the disk busy, put `TMPDIR` in memory, or a run may use up its `-patience`.

## The latest audit

A reviewer who wrote none of the system or of the audit made these runs. Each was made once, with seed 1. None failed, and none is left out.

**On seven machines, at ffa6397.** Each had four cores: two for the clients, one for the store, and four for the nodes, with TLS, grants and a master key. `replace_after` was 15 s.
`TestMainJob` ran at 250 jobs a second beside `TestTenants`, each with its own repository, so every fault hit both. Traffic went through tunnels that use the machines' own cores, and such machines' processors can differ by a factor of two.

The 7 minutes of faults had 13 power cuts that dropped unsynced writes: five of the store, one of two nodes at once, and one of all four nodes a second before the store's. They also had 6 partitions, of which one was one way,
2 freezes, a slow disk, a lossy link, an emptied disk and a machine destroyed. Both repositories healed by themselves, and nothing leaked.

| Test | Work | Events | Violations of 49 rules |
|---|---|--:|--:|
| `MainJob` | 12,161 forwarded children. Of about 120,000 jobs, 9,763 were left out. | 1,212,517 | 0 |
| `Tenants` | 10,955 checkpoints on six agents, with 814 more faults of the agents and their hosts | 100,213 | 0 |

**P5 held in the minute of calm that followed,** on the three nodes that were left. With every stall included, p99 was 21 ms for `Pin`, 26 ms for `AddLayers`, and 1.9 s until a chain of 60 was gone.
The nodes' processors were 36 to 52% busy. Of 17,172 grants, 9 took 50 ms or more, in two stalls.

| When | Slow grants | Longest | The slowest probe | Whose stall |
|---|--:|--:|---|---|
| 2 s into the calm | 5 | 59 ms | 43 ms, for an echo from the client's machine | The machine's. The client's machine answered every other one late, and 16% of its processors' time was stolen during the calm. |
| The calm's last second | 4 | 194 ms | 17 ms | **Tidemark's,** since no probe saw it. In that second the audit wakes all its delayed steps at once. That is the likely cause, but it is not shown. |

**On one machine** of 32 cores, the runs were side by side and had their disks in memory. The product changed after the first set, so all were repeated. Each cell has the number of events, and no run had a violation.

| Test | Store | Faults for | At 527849f | At ffa6397 |
|---|---|---|--:|--:|
| `MainJob`, at 200 jobs/s, with `-calm 30s` | Local | 3 min | 293,999 | 289,445 |
| `Audit` | Local | 3 min | 131,081 | 149,181 |
| `Tenants` | Local | 3 min | 34,419 | 34,097 |
| `MainJob`, at 100 jobs/s | Ceph | 3 min | 136,139 | 139,654 |
| `Audit` | Ceph | 3 min | 143,939 | 159,694 |
| `Tenants` | Ceph | 3 min | 42,311 | 29,835 |
| `Attach`, `RestoredBackup`, `Reshaping`, `Status`, `StuckKeys` and both `Trespass` | Local | 30 s or less | 46,474 | 52,296 |
| The eight tests of forced starts | Local | | 239,656 | 233,029 |

In the calm, p99 for `Pin` and `AddLayers` was 11 and 12 ms at 527849f, and 7.5 and 9.5 ms at ffa6397. No grant took 50 ms in either.
PostgreSQL, and a forced start on separate machines, were not audited at these commits.

**Shortly before, following the guides literally and making an operator's mistakes lost two confirmed snapshots.** Both mistakes are now refused or asked about. One went in favour of a fork that had inherited its labels. The other went when `snapshot expire --never` handed it to a retention rule.
Moving an agent's state directory made a volume's unsaved writes impossible to save. [The journal](../../journal/operators-mistakes.md#a-later-review-of-the-agent-and-the-tenants) has these and six smaller findings, and their fixes.
Writing `TestTenants` led to three more fixes: an open that was cut short used up its grant, a fenced host was told `not_granted`, and a node was blamed for the denials that it relayed.

## On separate machines

```sh
go test -c -o bin/audit ./lab/audit
bin/audit -test.v -test.run MainJob -test.timeout 0 -cluster cluster.json -duration 8m -rate 500 -calm 30s -patience 12m
bin/audit -test.v -test.run Tenants -test.timeout 0 -cluster tenants.json -duration 8m -patience 6m -authority certs -tidemark bin/tidemark
```

For the main job, that binary is all that the client's machine needs. It runs the main job, the race for names and the crashing host agents, and you make the faults, for `-duration`. Then it waits for the cluster to heal, checks what is left, drops everything, and prints the counts and a verdict.

- `cluster.json` needs only each node's `url`, and the store's `url`, `bucket`, `access_key` and `secret_key`. With TLS, set `TIDEMARK_CREDENTIAL` to an admin's.
- The cluster must be new, because the audit deletes what it finds. It must end with three replicas of each shard, so have a spare for each node that you destroy.
- `-patience` is for all the waiting after the faults. It must outlast `replace_after`, and `collector.reconcile_rest` twice; set that to `"10s"`.
- `-rate` is jobs a second. Give `-token-window` if the cluster's is not an hour.
- `-calm` goes on with the load after healing, and asserts P5's limits. Leave it out on a busy machine.
- Run `lab/probe` on every machine. The audit prints the Unix time of each second of the calm that had a grant of 50 ms or more. A stall that a probe saw too is the machine's, and any other is Tidemark's. Report the p99 that includes both.
- `TestTenants` needs a repository of its own, which may be on the same machines, with TLS, grants and a master key. Set `collector.retention_rest = "1s"` and `hosts.suspect_after = "6s"` there. It makes its hosts' credentials
  with the authority's directory, runs their agents on its own machine, and makes their faults itself. Begin your faults once it prints `the load began`.
- After you destroy a machine, restart no other until its replicas have been rebuilt, or their shards [wait](../../docs/internals/replication.md#the-start-gate).

**For a recovery,** run `bin/audit -test.v -test.run Elsewhere -test.timeout 0 -cluster cluster.json -safe-for 30s -duration 3m -rate 200 -patience 2m`.

1. Make no fault for `-safe-for` and 2 s more. The test prints that time, and requires the holds from before it to survive.
2. Stop one node. Some 10 s later, stop two others that have a shard in common with it. Leave the store alone.
3. Start the first, and run `tidemark recover --yes`, with `--without` for the other two.
4. Start the other two, or spares. The test is the operator from here: do not run `gc resume`, and make no more faults. It ends about a minute later.

## The promises, and the rules that check them

### P1 to P6

A reference surely exists from its reply until its release, its deletion or its holder's fence is sent. A layer is seen to be gone by a 404 from the store, by `layer_condemned`, or by its state.

| Promise | Rule |
|---|---|
| **P1.** No layer of a published chain goes before the snapshot's deletion is sent. | `P1 saved` |
| A chain is returned whole, root first and sealed, as it was declared. Reads give the declared bytes, and the store takes no others. | `P1 and P2 whole and right` |
| **P2.** No layer of a held chain goes, whether the snapshot is deleted, the chain crosses shards, or the holder has crashed and is not fenced. | `P2 held` |
| **P3.** Nothing is granted on a layer that was condemned, and none lives again. | `P3 protected or refused` |
| A retry, up to 90 s late, gets the first outcome and IDs, refusals too. Its token expires only below the horizon, and only when what it made is gone. | `P3 same answer` |
| **P4.** No layer is condemned before its children are, nor deleted before the store has deleted them. | `P4 leaves first` |
| After healing, the snapshots and holds are exactly those of the record, and the bucket has exactly their layers: no late PUT, and no part of an abandoned layer. When all is dropped, no object, layer, hold or link is left. | `P4 no leak` |
| **P5.** While garbage is swept, p99 is under 50 ms for `Pin` and for `AddLayers`, and under 60 s for a chain of 60 to go. Fewer than 0.1% of jobs are left out. | `P5 unpaused`, only with `-calm` |
| **P6.** All of the above holds under faults, old and empty disks too. | All rules |
| Each refusal is true. A chain of 61, and a layer that was not uploaded, are refused. | `P6 true refusals` |
| No answer is stale: after a deletion, a release or a fence has been acknowledged, every node knows. | `P6 current answers` |
| No ID or key is used twice. | `P6 unique IDs` |
| A JSON request with an unknown field is refused, and has no effect. | `slips are refused`, `P4 no leak` |
| When faults end, every shard gets its replicas back and collects, by itself, and `fsck` is clean. | `status and why are true` |

### After a recovery

The tests stop the store just before the nodes, so that early answers really are lost. [operations.md](../../docs/how-to/operations.md) has the promises.

| Promise | Rule |
|---|---|
| Every acknowledged publish, deletion, name, registration, fence and refusal stands. So does every durable pin, add and release. | All rules, and `a recovery keeps the rest` |
| A holder with a ticket keeps its pin, and can publish its lost add, even if their snapshots are deleted meanwhile. Deletion then resumes with no command. | `a recovery goes as its runbook says`, `a pinned name reads right`, `nothing else fails` |
| Other callers lose only pins, adds and releases that the bucket lacked. Only those requests are executed again, and no ID is used twice. | `P3 same answer`, `P6 unique IDs`, `no holder ID is given twice` |
| Their shards wait for the operator, whatever restarts. Until then no byte goes that a lost hold was keeping. | `lost references keep their bytes until the resume` |
| `fsck` finds nothing, no loss has to be accepted, and one resume lasts. Afterwards nothing leaks. | `all that is listed is whole`, `nothing else fails`, `P4 no leak` |

### Security

All are from [security.md](../../docs/how-to/security.md), and their rule is `nobody gets further than allowed`.

| Promise | How it is tried |
|---|---|
| Each role may do just what the table says. | Every call, by seven bearers and by nobody, on each node and on a trunk. Hosts and namespaces have names that start with one another's. |
| A host cannot end another's holds. A user sees and names only their own. | IDs spliced from two hosts'; others' page tokens; a namespace inside another |
| Peers' and admins' calls and pages are theirs alone. | Every method in the descriptors, in seven spellings of its path, posing as a relay; a request from another site's page |
| A node has one port, with only TLS 1.3. Only the authority makes credentials, and only a node's can serve. | Its sockets are counted. Plain HTTP, TLS 1.2, an admin signed by itself or by a host, and a host that poses as a node |
| A revoked or expired credential is refused, on open connections too. A node with no list lets nobody in. Revoking ends no hold, and renewing keeps them. | A host's, while a node is down that returns before the store with no disk, or no list; a node's; an admin's that expires |
| Hosts cannot delete or overwrite objects, or read more than layers. | Presigned URLs with other methods, keys, bytes and headers, a server-side copy among them; the hosts' own key |
| No secret is on a command line, in a log, on a page or in an error. Files that have one are private. | The store's key, the webhook's token, signatures and PostgreSQL's password are searched for, also with the store down. |

### Operations

| Promise | From | Rule |
|---|---|---|
| Replicas spread over as many zones as there are. A drained node loses its replicas, and an undrained one gets some. A removed one can be turned off at once. A drain that leaves two nodes is refused. | [operations.md](../../docs/how-to/operations.md#growing-shrinking-and-restarting) | `operators are obeyed`, and P1 to P6 meanwhile |
| Added shards take new chains, and refuse a holder that was fenced before they were. | [replication.md](../../docs/internals/replication.md#running-a-cluster) | `operators are obeyed`, `P6 current answers` |
| `status` counts layers, bytes, snapshots and holds exactly. It exits with 1, and says why, for a dead or frozen node, a lost majority, a pause or a silent host, with the bytes that it pins. | [monitoring.md](../../docs/how-to/monitoring.md#is-it-well) | `status and why are true` |
| With PostgreSQL too, a dead or frozen node stays in `status` until it is back. | [postgres.md](../../docs/how-to/postgres.md#what-a-failure-costs) | the same, with `-engine postgres` |
| `why` names all that keeps a layer, on every shard, and nothing else, or says that there is more. | [monitoring.md](../../docs/how-to/monitoring.md#why-is-this-layer-still-there-or-gone) | the same, for every layer that is left |
| Each deletion and fence is on record exactly once, across failovers, with a reason that can be true. | [monitoring.md](../../docs/how-to/monitoring.md#what-was-deleted-and-who-was-fenced) | `deletions are on record` |
| `attach` serves the pushed bytes, read-only, on a private socket, while its snapshot is deleted and processes die. Ctrl-C releases its hold. After a fence it gives right bytes or ends with 4. | [hosts.md](../../docs/how-to/hosts.md#a-dead-attach) | `attach serves what was pushed`, `killed commands leave no hold`, `a zombie is refused` |

### Names, hosts, files and backups

| Promise | From | Rule |
|---|---|---|
| A name moves atomically, a swap only from what was expected, and every read or listing of it is current. | [api.md](../../docs/how-to/api.md#names-and-labels) | `names are linearizable` (Porcupine) |
| A name never points to a deleted snapshot, and a named snapshot is not deleted. | the same | `no name dangles`, and the above |
| A token moves a name once, and a replay gets the first answer. | [api.md](../../docs/how-to/api.md#rules-for-a-client) | `a move happens once`, and the above |
| A move gets `token_expired` only if one with a later token has overtaken it, and then has no effect. | [api.md](../../docs/how-to/api.md#errors) | `only an overtaken move expires`, `names are linearizable` |
| `snapshot_deleted` and `snapshot_named` are not made up. | [api.md](../../docs/how-to/api.md#errors) | `refusals are true` |
| Pinning a name works while it moves and its old snapshot is deleted, and reads what it pointed to. | [promises.md](../../docs/evidence/promises.md#the-catalogs-api) | `names are linearizable`, `a pinned name reads right`, `nothing else fails` |
| `prune` keeps the newest, the young, the named (also if named while it runs), other labels and other namespaces, and deletes the rest. `--dry-run` changes nothing. | [cli.md](../../docs/reference/cli.md#names-and-pruning) | `prune deletes what it should` |
| `Recover` keeps the holds of running VMs and releases all others, also those whose reply was never seen. | [hosts.md](../../docs/how-to/hosts.md#the-journal) | `Recover keeps and releases` |
| A later run releases the holds of a killed or interrupted command, and never those of a living one. | [hosts.md](../../docs/how-to/hosts.md#the-command-line) | `killed commands leave no hold`, `nothing else fails` |
| Failovers and pauses make no suspects. A holder that sent no heartbeat is never one. One heartbeat clears a suspect. | [hosts.md](../../docs/how-to/hosts.md#heartbeats-and-suspects) | `only silence makes a suspect` |
| The agent is not run early, nor for a host that has a newer life. | [hosts.md](../../docs/how-to/hosts.md#the-fence-agent) | the same |
| Silence ends no hold. Only the agent's success fences, and its evidence is kept. | the same | `only success fences` |
| A silent host becomes a suspect and is fenced, across failovers, and its layers go. | the same | `nothing else fails`, within three minutes of the last fault |
| A fenced host is refused. It reads the right bytes, and then `ErrReleased`. | [hosts.md](../../docs/how-to/hosts.md#a-fenced-host-that-runs-on) | `a zombie is refused`, `lazy reads are right` |
| A restore gives what was pushed, through diffs, written zeros, changes of size, parts, and the squash at depth 60. | [files.md](../../docs/how-to/files.md) | `files come back whole` |
| A killed push or squash leaves no half snapshot, and a killed restore no half file. | [files.md](../../docs/how-to/files.md#when-something-goes-wrong) | the same |
| Commands wait for a node or a store that died, and carry on. | the same | `nothing else fails` |
| `squash` moves the name and then deletes the old snapshot. The name restores all the while. | [files.md](../../docs/how-to/files.md#squash) | `squash replaces`, `files come back whole` |
| A lazy read is right, and does not fail because its snapshot is deleted or a process dies. | [hosts.md](../../docs/how-to/hosts.md#reading) | `lazy reads are right` |
| A backup taken under load and faults keeps the snapshots, holds and names from before it. After the restore, and with the collector running again, all that is listed or held reads whole. | [operations.md](../../docs/how-to/salvage.md#what-goes-back) | `a restored catalog keeps what was before`, `files come back whole`, `nothing else fails` |
| `fsck` is clean, and when everything is dropped the bucket has no layer. | [guarantees.md](../../docs/reference/guarantees.md#what-is-promised) | `nothing else fails`, `P4 no leak` |

### The agent and its volumes

These are from [agent.md](../../docs/how-to/agent.md) and [volumes.md](../../docs/internals/volumes.md#what-is-promised). `TestTenants` uses plain system calls on real mounts, and its own JSON client on the agents' sockets. Its sandboxes write, truncate, punch holes,
checkpoint, fork and move between hosts. Meanwhile each agent's server is killed, frozen and upgraded, its supervisor is killed, both are killed, and its cache is corrupted and deleted. One host reboots again and again, one is lost for good, and one is fenced while it runs.

| Promise | Rule |
|---|---|
| A file reads as it was written, through every fault but a reboot, and although all of its snapshots are deleted. A fork's writes never show in its original. | `volumes read as written` |
| `memory` never changes, and an open one can be read long after its volume is closed. | the same |
| A read or a write waits, and fails only while both of the agent's processes are dead. | `files fail only when the mount is lost` |
| A checkpoint has all files as they were at one instant, while writing goes on. Every host finds that same instant, also one that has none of its bytes, and after merges. | `a checkpoint is one instant, on any host` |
| A repeated checkpoint gives the same snapshot, and no checkpoint leaves another. | `a token has one checkpoint` |
| Each checkpoint is younger than the one before. | `checkpoints grow younger` |
| After a reboot, a volume with unsaved writes is listed with an error and its last snapshot, which resumes. The agent fences its earlier life. | `a reboot loses only unsaved writes`, `P4 no leak` |
| A fenced host saves nothing, says why, and registers again once its volumes are closed. A lost host's last checkpoint resumes elsewhere. | `a zombie is refused`, `nothing else fails`, `a checkpoint is one instant, on any host` |
| Opens, extensions and closes can be repeated. No fault of an agent leaks a hold. | `nothing else fails`, `P4 no leak` |

### Tenants

These are from [grants.md](../../docs/how-to/grants.md), [encryption.md](../../docs/how-to/encryption.md) and [tenants.md](../../docs/how-to/tenants.md). The audit signs its grants and checks its keys with code of its own, and does all this under the same faults.

| Promise | Rule |
|---|---|
| A host gets nothing without a grant, or with one that is forged, another host's, for another snapshot or token, or beyond its key. A cited hold reaches only its own chain, and only for its holder and until its release. | `grants and keys give what they say` |
| A snapshot gets its grant's namespace and labels, and no others. | the same |
| A deadline or a revocation stops writing, and stops no reading and no retry. | the same |
| A user pins, deletes, expires, lists and sets rules only within their key's scope. A revoked key is refused. | the same |
| The record of denials names only those who were denied. | the same |
| A pin reveals the right key, and a wrong key is refused. A released hold reveals none. | the same, and `secrets stay hidden` |
| The bucket shows no guest's bytes and no key. Nor do a node's disk and log, which are searched only on one machine. | `secrets stay hidden` |
| Rotating the master key and adding root keys breaks nothing, also while nodes restart. This too is done only on one machine. | all rules |
| Usage passes a limit of bytes or of snapshots by at most a tenth. | `usage passes a limit by at most a tenth` |
| A refusal is final, and never hits a pin, a seal, a release or a deletion. After the faults, usage is exact and the whole limit can be used. | `quotas refuse and count truly`, `nothing else fails` |
| Retention deletes nothing that is named, reprieved, not yet expired or among the newest. It ends no hold, and in the end deletes all that is due. | `retention deletes only what is due`, `a token has one checkpoint`, `nothing else fails` |

### Promises that only other tests check

The audit has no rule for these. Apart from torture's, the tests were written with the code that they check.

| Promise | From | Test |
|---|---|---|
| Three failures are routine: a retry 90 s late, a failover during mark and sweep, and a lost reply to a DELETE on a deep chain. | The specification | `TestRetry90SecondsLate`, `TestFailoverDuringMarkAndSweep`, `TestLostDeleteRepliesOnADeepChain`; none at full size or rate |
| A listing has all that exists from its first page to its last, once. | [guarantees.md](../../docs/reference/guarantees.md#where-it-ends) | Torture |
| A full disk or overload gives retryable errors, and passes by itself. A pause outlasts a failover. | [promises.md](../../docs/evidence/promises.md#collection-and-recovery) | `make hardship` |
| A damaged replica stops alone, and is rebuilt. Replicas that differ pause deletion, and remember it across restarts. | [replication.md](../../docs/internals/replication.md#damage) | Torture's `flipped-bits`; `TestReplicasThatDifferAreTrouble` |
| A shard that may have lost a write waits. | [replication.md](../../docs/internals/replication.md#when-a-shard-waits) | `TestACertainLossWaitsForTheOperator` |
| `gc resume` is refused while replicas differ. | [replication.md](../../docs/internals/replication.md#damage) | `TestAResumeWaitsWhileAnAlarmRings`, the reviewer's, with a made-up alarm. It had no test. |
| A new replica joins with no change of leader. The log is kept until a rebuilt one has caught up, and a rebuild gives way to slow commits. | [replication.md](../../docs/internals/replication.md#the-start-gate) | `internal/engine/raft`, and the model. The audit checks only that P1 to P6 hold meanwhile. |
| Leaders are balanced by load, and busy ones move 3 s apart. | [replication.md](../../docs/internals/replication.md#running-a-cluster) | `TestLeadersGoByLoad`. In the logs from separate machines, 25 such moves were at least 3.2 s apart. |
| A busy shard forwards only to one that is doing better, and to none that is silent. | [The journal](../../journal/forwarding.md) | `TestABusyShardForwardsOnlyForAReason`. A long `TestMainJob` fails if no child was forwarded. |
| Heartbeats and fences do not wait behind calls that meet overload. | [The journal](../../journal/sdk-retries.md) | `client/retry_test.go` |
| No node has two replicas more than another, zones permitting, and each shares its shards with many others. | [replication.md](../../docs/internals/replication.md#running-a-cluster) | `TestPlacement`, `TestANodesShardsGoToManyOthers`, on the planner alone |
| A PostgreSQL that could lose a write is refused, and so is another repository's. A commit that no standby has is neither acknowledged nor read. | [postgres.md](../../docs/how-to/postgres.md#settings-that-are-refused) | `internal/engine/postgres` |
| With PostgreSQL, `node remove` takes a dead node out of `status`. | [postgres.md](../../docs/how-to/postgres.md#what-a-failure-costs) | `TestStatusMissesADeadNodeOnPostgres` |
| The local store keeps what it has confirmed through a power cut. | [guarantees.md](../../docs/reference/guarantees.md#what-it-assumes), which assumes it of any store | `make power-cut` |
| A new node hears of a dead one, and can remove it. One that is no founder is forgotten after `replace_after`. | [operations.md](../../docs/how-to/operations.md#a-majority-is-lost) | `TestANewNodeHearsOfADeadOne`, `TestNodesDoNotRemindEachOtherOfADeadOneForEver` |
| `status` objects to a shard with too few copies. A replica with no vote is not ready. | [monitoring.md](../../docs/how-to/monitoring.md#is-it-well) | `test/force_test.go`, `TestAReplicaWithNoVoteIsNotReady` |
| A VM under QEMU is paused for milliseconds, resumes in a fraction of a second, and has the memory, devices and disks of one moment. Mixing two moments is refused. | The README; [qemu.md](../../docs/how-to/qemu.md) | [The agent's tests](../../internal/agent), `make demo-vm`, and [vm-benchmark.md](../runs/vm.md). The audit runs no VM. |
| Firecracker is checkpointed and resumed in the same way. | [firecracker.md](../../docs/how-to/firecracker.md) | `TestFirecracker` against a stand-in, and `make firecracker` |
| A mapped memory file refuses writes. Forks share its pages and fetch them once. A working set changes no byte. A waiting reader can be killed. | [agent.md](../../docs/how-to/agent.md#the-memory-file), [resume.md](../../docs/internals/resume.md) | `internal/agent`, `volume/cache`. The audit reads that file, and does not map it. |
| A full disk gives `ENOSPC` and loses nothing. A real power cut shows no earlier snapshot. The agent's memory and cache stay within their bounds. | [volumes.md](../../docs/internals/volumes.md#what-is-promised) | `make volumes`, `make power-cut`, `make bench-agent` |
| Merging bounds a chain's depth and what it stores. | [volumes.md](../../docs/internals/volumes.md#how-it-works) | `make bench-generations` |
| A volume outlives a restore, a forced start and a move of its directory. A copied state directory fences nobody. The mount outlives a restart under systemd, and works without resending. | [agent.md](../../docs/how-to/agent.md#restarts-and-upgrades) | `internal/agent`, `volume`; systemd and old kernels only as stand-ins |
| A copy of the catalog, old disks or a second cluster delete nothing that is live. A copy of the bucket is not used. What is unaccounted for waits for an operator. | [promises.md](../../docs/evidence/promises.md#collection-and-recovery) | The tests that it names, and torture's `clone`. The audit has only old disks and forced starts. |
| A store that ignores a condition is refused. Versioning and a lost marker are noticed, and a full bucket can be emptied. A lost object raises an alarm. | [stores.md](../../docs/how-to/stores.md#what-a-node-checks) | `internal/store`, `test`, `make ceph` |
| Reads go on while a shard or every node is down, while the store's sessions change, and after the store has moved. | [hosts.md](../../docs/how-to/hosts.md#reading) | `TestReadsOutlastTheShardAndTheStore`, `TestSessionsEndUnderARunningHost`, `TestAReadFollowsAStoreThatHasMoved` |
| A lost keyring is put back, and none is ever replaced. A backup restores after a rotation. | [encryption.md](../../docs/how-to/encryption.md) | `internal/security/keyring`, `TestEncryption`, `TestRotatingTheMasterKey` |
| Limits on names, holders and open uploads hold. Retention waits after a restore, and for wrong clocks. | [tenants.md](../../docs/how-to/tenants.md) | [Their tests](../../internal/tenancy) |
| A flood waits only behind itself. No caller can take a node's connections or memory. Certificates are renewed without a restart. | [security.md](../../docs/internals/admission.md) | [Its tests](../../test), and `lab/flood` |
| The Python and TypeScript SDKs repeat a call under one token, and leak no hold. | [sdks.md](../../docs/how-to/sdks.md) | `TestSDKs` |
| P5 holds while any one machine is dead or slow, and bytes are gone within 5 s. | The specification | `make grid`; [benchmarks.md](../../docs/evidence/benchmarks.md) has the misses. The audit times only the calm, and allows 60 s. |
| The README's rates and latencies, and a stall of under 2 s when a machine dies | The README; the specification | [benchmarks.md](../../docs/evidence/benchmarks.md), which has the misses |

## The load and the faults

The main job starts on a schedule, however the cluster fares; a job is left out only when up to 512 are stuck. It forks three popular templates, races pins, publishes and children against deletions, builds chains of 60, and abandons uploads. A working host is fenced every two seconds. One request in eight is repeated up to 90 s later, and one token in forty is within ten seconds of the horizon. One call in three goes on the SDK's trunk. The rest are JSON, to any node, and the client hangs up on one try in ten at once.

On one machine, three nodes, three shards and a store run as real processes. One storm kills, freezes or stops and restarts a node or all nodes, for up to 6 s. Another does the same to the store, so the two overlap. `TestMainJob` also empties a node's disk, and always plays the case in which an old disk and a node that was down are a majority. `TestAudit` favours shard 0's leader.

There, three seconds of silence make a suspect. One command in four is marked for `SIGKILL` or `SIGINT` at a random moment. Two host agents are killed several times a second, also while they recover. The webhook often fails, by a 500, `"fenced": false`, garbage or a timeout.

## The findings

- **A forgotten holder whose holds were all on a shard that was added after the forced start was never listed,** unless it sent a heartbeat. Nobody could find it to fence it, so its layers leaked. Fixed: a shard that joins learns that another has gone back (`TestRecoveryAndNewShards`).
- **After a forced start of shard 0, the fence agent could stop for all hosts. Fixed in 001997c.** A holder whose registration was lost could still send a heartbeat. When it fell silent, the search for hosts to fence failed on it each time. No bytes were lost, but dead hosts kept their layers. `TestRecoveryThatLosesASilentHost` fails just before the fix, and passes with it. Two limits remain, by reading:
  - The forgotten holder has no host, so the agent is never run for it. It keeps its holds until `tidemark fence` is given its ID. Since the redesign, `tidemark holders` lists it.
  - It does not count as a newer life of its host. If an older life is a suspect, the agent can be run for a host that is up. Registering again, as [the steps](../../docs/how-to/operations.md#a-majority-is-lost) say, ends that risk.
- **After a forced start, a held chain could lose its layers, in three ways. All are fixed.** Each of three reviews found one, and the path was then redesigned. [The journal](../../journal/forced-start.md#what-is-left) has the known limits.
  - The forced shard had forgotten the hold of another shard's link, and nothing pinned it again (`TestRecoveryOfAParentsShard`). Fixed in 2e88e25.
  - A link whose parent had lost its seal took new children without a hold (`TestRecoveryThatLosesASeal`). Fixed in 7997535.
  - Shard 0 gave a forgotten host's ID to the next one, so that fencing either ended the holds of both (`TestRecoveryThatLosesAHost`). Fixed in 0aa3fe8, for up to 65,536 lost registrations.
- **Those fixes change little for a cluster that was never forced,** by reading. `gc resume` takes one more turn of the arbiter, and a node no longer limits its time. Shard 0 lists any shard that reports its load. A link's pin that is refused with `layer_not_sealed` now means that the parent is gone, which can also happen after a restore.
- **After a forced start that lost deletions, `gc resume` did not last,** because layers returned without their bytes. Since b641d43 settling drops them.
- **A user could take another namespace's names. Fixed in 7954644.** A user of `ml` could remove the names of `ml/eve`, since both start with `ml/`. `certs issue` now refuses a namespace with a slash, and `TestTrespass` tries for one. A credential that was issued with one before then should be revoked.
- **With PostgreSQL, `status` said that all was well while a node was dead. Fixed in 5330ae1.** The node left the list when its leases ended, and at first the promise was narrowed to fit (3665b9b). Now it stays until it is back or removed. A crash or failover of the database [still empties that list](../../docs/how-to/postgres.md#what-a-failure-costs).
- **A planted bug survived `make mutants`** at 16b66de. The simulation meets `stampGoesBack` about once in 4,000 seeds (first at 4207, 8604, 10230, 13163 and 19068), and that target gives it 2,000. The earlier catch, at seed 138, is so rare that it was probably luck. Since f25fba7 a script of the catalog plays that case, and the mutant names it. The simulation is unchanged.
- **A bug, fixed.** Half way through raising `replicas`, a restart of the only node with the new setting made shards shed voters, from three to one. The first whole run of `.ci/run` found it; see [the journal](../../journal/torture.md#found-by-the-first-whole-run-of-cirun).
- **A promise has narrowed,** by reading. Since a97a79b, a command gives up if it cannot reach the cluster for its first 30 s. The audit's outages are shorter than that.
- **Changed fault tests** were [reviewed](../../journal/torture.md#the-second-review). Later the mutants `parentEarly`, `linkIgnoresCondemnedChild` and `releaseWithoutTombstone` were given a new argument. They plant the same bugs, and are caught at the same seeds and in the same way as before.

## That it can fail

`TestEveryRuleCanFail` gives each rule records that break it. Bugs were also planted in the product, one at a time, and a short run had to find them. Those with names are from [mutants.md](mutants.md).

| Planted | Rules that it broke |
|---|---|
| `noRecheck` | `P2 held`, `P4 no leak` |
| `uncondemn` | `P1 saved`, `P2 held`, `P3 protected or refused` |
| `timeoutMeansCommitted` | `P1 saved`, `P2 held`, `P3 same answer` |
| `noStartGate` | **Missed** at first, because the seed drew no old disk. Now that every run has one: `P1 saved`, `P2 held`, `P3 same answer`, `P6 true refusals`, `P6 current answers` |
| `noHorizon`, `refusalsUnrecorded` | `P3 same answer` |
| `parentEarly` | **Missed** at first: the DELETEs still came in order. With the layers' states read too: `P4 leaves first` |
| `noReconciler` | `P4 no leak` |
| `sealUnchecked` | `P6 true refusals` |
| `fenceDoesNotRefuse` | `P6 current answers` |
| `batchIsAllOrNothing` | **Missed** at first, because the store never failed single keys. With `TestStuckKeys`: `P4 leaves first` |
| Each confirmation of DELETEs holds the arbiter for 60 ms | `P5 unpaused`. That proves little: the machine was busy enough to break it too. |
| `why` does not follow links; deleted bytes stay in the count | `status and why are true` |
| A deletion names the wrong child | `deletions are on record` |
| A host may act as any whose name starts with its own; a PUT is not create-only | `nobody gets further than allowed` |
| A node with no list of revocations lets clients in | **Missed** at first, because a node with no disk does not serve until the store does. With only the list lost: `nobody gets further than allowed` |
| A grant works for any host | `grants and keys give what they say` |
| A rule keeps only one snapshot, whatever it says | `retention deletes only what is due` |
| A volume forgets its checkpoints' tokens | `a token has one checkpoint` |
| A new server drops a volume's oldest unsaved writes | `volumes read as written`, `a checkpoint is one instant, on any host`. These four were planted together. |
| Zones are ignored | `operators are obeyed` |
| NBD rounds an offset down | `attach serves what was pushed` |
| A swap ignores `expected` | `names are linearizable` |
| A named snapshot is deleted without asking shard 0 | `names are linearizable`, `no name dangles` |
| The SDK does not follow a name that has moved | **Missed** at first. With slow pins added: `names are linearizable`, `nothing else fails` |
| `prune` keeps the oldest | `prune deletes what it should` |
| A request is journalled only once it is granted | `Recover keeps and releases` |
| Some holders' heartbeats are not heard | `only silence makes a suspect` |
| A failure of the agent fences | `only success fences`, `lazy reads are right` |
| A forced start does not pause (before the redesign) | `a forced shard deletes nothing`, as the rule was called |
| A forced shard condemns layers that have only holds | `a forced shard deletes nothing`, for 89 chains; `P4 no leak` |
| Settling does not repeat links' pins | `P1 saved`, `all that is listed is whole`, in eight runs of eight of `…OfAParentsShard` |
| It keeps the children of a lost parent | `P1 saved`, `P2 held`, `P3 protected or refused`, `all that is listed is whole` |
| It keeps layers that have no object | `all that is listed is whole` |
| It leaves out names | `no name dangles`, `names are linearizable`, `a forced shard waits, and then is well` |
| It leaves out fences | `a forced shard waits, and then is well`, `P4 no leak` |
| A forgotten link's hold is released before the resume | `lost references keep their bytes until the resume` |
| A forced shard 0 keeps its block of holder numbers | `no holder ID is given twice` |
| Unknown JSON fields are ignored | `slips are refused`, `P4 no leak`, `P6 true refusals`, `refusals are true`. Two places refuse them, and with one left nothing changes. |
| A diff's holes are stored as zeros | `files come back whole`, `lazy reads are right` |

## Corrections to the audit

The latest reviewer made one correction, **which nobody else has checked yet.** A volume's resume and `gc resume` had the same name in the record, so the rule for checkpoints judged each `gc resume` as a wrong read, and seven
tests of forced starts failed. The first is now `volume resume`. No rule changed, and `TestTenants` fails if it has no such event.

The first reviewer corrected the workload three times after failures, and changed no rule. The second has checked each.

| Correction | As strict as before? |
|---|---|
| A squash's name was left in place and not recorded, so a true `snapshot_named` was called untrue. It is now removed (3980e2f). | **Yes.** That deletion must now succeed, under a VM that reads. The commit also made users forget targets that are known to be deleted, and did not say so; a fifth of all moves still meet `snapshot_deleted`. |
| A fenced host's reads were awaited to fail, though a cache may rightly serve them all. That reader got no cache (c1743b5). | **Right, but not quite as strict.** No zombie with a cache was read any more. The commit also stopped every lineage from pushing a file or a diff of only zeros, and did not say so. Both are back: a zombie reads with a cache and without, and only a zombie's files must have noise. |
| `gc resume --restored` was called without `--yes` (within 798a3dc). | **Yes.** The flag only answers the question, and the command must still succeed. |

A third reviewer, who wrote none of them, checked the second's two corrections and three changes to other fault tests.

| Correction | As strict as before? |
|---|---|
| `TestReshaping` gave `node remove` a flag that it does not have, and then destroyed the node, which was still a voter. The next restart stopped its shards, as [documented](../../docs/internals/replication.md#the-start-gate). The flag is gone (020ef83), and a drain or removal that is refused because another node is down is repeated (b0be18b). | **Yes.** Only that one refusal is repeated, any other failure counts, and the order must succeed within the patience. The two drains that must be refused now need that reason, where any failure used to do. A passing refusal is not checked against which nodes were down. |
| With PostgreSQL, `TestStatus` no longer killed nodes (ecf19f2). | **No.** It left out the case that failed. The edit is reverted in 5330ae1, and the test passes with the product fixed (at 7443c19, run by whoever fixed it). |
| `TestRestoreAfterChurn` calls the RPC `Settle`, and no longer the function (a229b5c). | **Yes.** The same function now runs on a node, as it does for `fsck`. The crash and all checks are the same. |
| `TestAccess` revokes `wizard-…` for an invalid ID, and no longer `node-…` (b88ea31). | **Yes.** A node's ID became valid, and `TestRevokingANode` covers it. The exit code must still be 2. |
| The local store's model of a disk and `TestPowerCut` were rewritten for its log (99f8a5b). | **Stricter.** The model compares bytes where it compared sizes, and forgets removed names. `TestPowerCut` keeps its first cut, and adds two, deletions and large objects. `syncer_test.go` went with its code. Three older tests now use only objects too large for the log; small ones have `log_test.go`, with a cut before every sync, but no read that races their PUT. |

A fourth, who wrote none of them, checked the last changes at cc98723.

| Change | Verdict |
|---|---|
| A script catches `stampGoesBack`, and no longer the simulation (f25fba7). | **As strict.** The planted bug is the same. The script passes without it, and with it fails at the line that deletes a named snapshot. It does so every time, and in every `make test`. The simulation is unchanged, and still finds the bug at seed 4207. What is lost: `make mutants` no longer shows that it can, and the 2,000 seeds of that target remain too few for a race so rare. |
| With PostgreSQL, a dead node stays in `status` (5330ae1). | **Right, and the test is as strict as at first.** `TestStatus` is again exactly what it was before ecf19f2. It passes, and with the fix taken out it fails on `All is well` beside a dead node. Leases are still given only to nodes that renew, so a lost one cannot lead. No test shows that a node which is stopped leaves `status`. |
| Ties in placement go to the node with the fewest shards in common (c101779). | **No harm to safety.** Only the last tie-break changed, and the rest of that commit is gone. In 1,176 foundings on the planner (3 to 16 nodes, up to 36 shards, up to 4 zones), every plan was repeatable and had all its replicas and zones. In 22, all with zones, one or two replicas then moved for balance, where none used to. **It costs availability:** with 12 nodes and 36 shards, 65 of the 66 pairs of nodes share a shard, where 12 did. So almost any second failure, or restart beside a dead node, now stops a shard or two, where one in five used to stop nine. No fault test has more than a few shards. |

The changes up to 93f037f were each checked by somebody who did not write them.

| Change | Verdict |
|---|---|
| The tests of a forced start (50feead), the benchmark (d341746), torture (459b0dd) and the simulation's names (cdadb4b) | **Stricter.** |
| A staged race catches `alarmWithoutRecheck` (d009461). | **As strict.** |
| Forwarding by load (51a2730) left the simulation a third fewer links, so `make test` runs 8,000 schedules, not 5,000 (93f037f). | **As strict in `make test`:** 15,281 of 300,000 schedules pinned a chain across shards, which is 407 of 8,000, where 386 of 5,000 did. `make simulate` has since got a family of link races. All 80 mutants are caught. In torture, a tenth of all layers are on another shard than their parent. |

The reviewer of 93f037f corrected their own work three times after failures. The reviewer of 2e88e25 checked each.

| Correction | Why | Verdict |
|---|---|---|
| The client gives up a dial after 5 s. | With two machines destroyed it used up its 20,000 files, and could not start its host agents for 11 s. With the limit, and one machine destroyed, it had 3,703 sockets at most. | **As strict.** No rule changed. |
| `TestRecovery` counts objects, and not open uploads. | Four things went during the pause, unnamed. Named in the next run, all that went were uploads, which the local store aborts when it restarts. | **Justified, and slightly weaker.** The audit would not see a paused collector abort uploads; `collector/brake_test.go` would. |
| `TestRecovery` lets `fsck` exit with 5, drops all snapshots and holds before it resumes, and resumes until that lasts. | `recover` does say that deleted snapshots return without their bytes. | **Less strict than it needed to be:** nothing was left for a wrong deletion to hit. Now only broken chains are dropped. The others keep their snapshot or get a new hold, and are read after the resume. |

The reviewer of 0aa3fe8 wrote that stricter form, and corrected two things after failures. The reviewer of 001997c checked both.

| Correction | Why | Verdict |
|---|---|---|
| The tests of one forced shard leave out late retries of requests from before the force (606de94). | They forget those requests' first answers, and then compared the retries with nothing, which broke `P3 same answer` three times. All three tokens were older than the force. Retries of later requests are compared as before. The corrected tests still fail on the commits that had their bugs, though `…OfAParentsShard` did so in only five runs of seven. Why it misses is not known; a late retry may give the parent another child. | **The tests were wrong, and are as strict in what they promise.** A retry with no first answer was compared with an empty one, so a right answer broke the rule. Only those retries are left out. Every read of the held chain is still judged. |
| `…LosesASilentHost` waits for the agent to be run, and not for a fence. | As first written it could never pass, because the audit's agent confirms no fence for that host. | **The test was wrong, but the replacement is less strict.** It does catch the bug. But any run of the agent passes it, and no fence need follow. It also passes with a planted bug that runs the agent for the holder with no host. A stricter form has taken its place, and an author who did not write it has checked it: a `dying` host must be fenced, and the agent run for no other. That passes at 001997c, and catches the planted bug. |

The tests of forced starts were rewritten for the redesign, by a reviewer who wrote none of it. The reviewer of 1944d51 checked them.

| Change | Why | Verdict |
|---|---|---|
| All five tests are replaced, and `a forced shard deletes nothing` is now five rules. | They allowed snapshots with no bytes, repeated resumes and an `fsck` that exits with 5, and left out most of the record. The storms before the resume are shorter: three kills, and none of the store. | **The old tests no longer fitted. The new judge far more, but were less strict in two ways.** The storms were shorter, and did not check that the pause stays. And `…LosesASilentHost` passed with its own bug planted, because the dying host's turn came first. Both are as they were again. That test now fails with the bug, and both pass without. |
| `…OfAParentsShard` first makes sure of what the surviving log has, and ends all late retries. | A lost release or a late retry could keep the parent, and hide the bug. A `why` at the end shows that only the child keeps it. | **The test was wrong, and is stricter.** No hold of the test's own is left to keep the parent. |
| The last removal of each name is recorded. | In the first run it was not, so 85 true deletions broke `names are linearizable`. | **The test was wrong, and is as strict.** Its record lacked calls that it had made. No rule changed. |
| A forgotten holder is looked for by its holds, and not by its ID. | Once shards are added it is listed under another ID, which no document rules out. The first form failed even with the leak mended. | **The test was wrong, and is as strict.** Each hold must be under a listed holder, and the bucket must then empty. |
| A node is left behind only when every shard has three voters. | `status` calls a replica ready before it votes. The test froze one of two voters, and waited for a commit for ever. | **The test was wrong, and is as strict.** It only waits for what its fault assumes. `status` was wrong too, and has been mended. |

That reviewer also checked these.

| Test | Verdict |
|---|---|
| `TestStuckKeys`, which is new | **Sound.** It requires that a key was refused, and finds 10 violations with `batchIsAllOrNothing` planted. |
| `internal/backup` settles a shard before it backs it up | **As strict.** An unsettled shard is now refused, and every assertion stays. |
| `storetest` clears the times in a listing | **Stricter.** It checks them first. |
| The tests of eras moved from `internal/shard` to `internal/recoverer` | **One case was lost, and is back:** listing hosts across skipped numbers, and fencing a holder that has no row. The case with a failover went with the memory that it tested. |

The reviewer of 7aed4f9, who wrote none of it, checked what that one put back (6c4f613), and the last changes.

| Change | Verdict |
|---|---|
| `TestRecovery` has its storm again, and kills the survivor as soon as it is forced. | **As strict as at 52f2800,** by reading. The pause is checked after each fault. The objects are compared once, before the resume, which shows the same. The store is frozen during the force, where it was dead. |
| `…LosesASilentHost` registers the dying host last. | **As strict.** It fails when a heartbeat gives a forgotten holder no row, which was its bug. |
| `TestAForgottenHolderWithNoRowCanBeFenced` | **Sound.** It fails when a fence gives that holder no row. |
| The simulation's judge of forced starts, against [What a forced start can lose](../../docs/how-to/operations.md#what-a-recovery-can-lose) | **As strict on what is kept, on bytes until the resume, on whole grants, and on names, fences, holder IDs and leaks. Less strict on the rest.** It would let settling drop a whole snapshot or hold that had returned. It checks a sealed layer only under a reference or by the alarm. Of P3 it checks one outcome for a token, but no early expiry or untrue refusal. Nor does it check that a forced shard sends no DELETE at all, that no layer's ID is used again, or that a fenced holder gets nothing. Those last three checks, which this reviewer drafted, have since been added. |
| `fsck` was dropped from those schedules (f596556), after seed 1946. | **Justified, and it hid nothing that was found.** Since f82dd28 `fsck` only asks and waits after a forced start, and the audit runs the real one. The commit's message does not mention it. Settling must end only once the clocks are right, so nothing shows that it does under a wrong one. |
| Strays no longer hold up a walk (a76e700). | **Right.** A paused shard adopted none anyway, and `fsck` counts them in a walk of its own. The test fails without either half. |
| What an older version forced is settled, and a later format's backup is refused (1944d51). | **Right.** A shard enters its era before it takes any call, so no pass can raise its format first. The tests fail without either half. |

To see whether those gaps hid anything, the reviewer ran a copy of the simulation with `fsck` back in, and four more checks: nothing whole is dropped by settling, a forced shard sends no DELETE before its resume, no layer's ID is used again,
and a settled cluster grants nothing to a fenced holder. It passed 20,000 schedules, in 9,666 of which a reference returned whole. The first and third checks were seen to fail on a planted fault, the first only once it was widened to all references. That copy was not kept.

## What was not audited

Other tests cover [some of these](#promises-that-only-other-tests-check).

- **Faults.** Flipped bits, wrong clocks and full disks, which torture and `make hardship` have. Partitions and power cuts came only [on separate machines](#the-latest-audit).
- **Scale.** P5 is checked at some hundreds of references a second, on a small catalog; [benchmarks.md](../../docs/evidence/benchmarks.md) has the rest. The largest shard that was rebuilt had 750,000 rows.
- **Real surroundings.** Amazon's S3, a failover of PostgreSQL itself, and upgrades or mixed versions.
- **Settings.** Several buckets, five replicas, the full mark alone, and the fence agent as a command or with its limits.
- **The protocol's edges.** The order of DELETEs at the store itself, `token_mismatch`, tokens from the future, and holds, journals or moves that outlast the token window.
- **Recoveries** of large shards, with wrong clocks, or with mixed versions.
- **Backups.** Faults during a restore, fences, old holder IDs and disks, the schedule, and PostgreSQL. No bug was planted there.
- **Files and hosts.** `squash --onto`, `prune --named`, corrupt objects, expired URLs, layers above 25 MiB, `attach` on TCP or behind the kernel's driver, a recovered `Draft`, `Kept.Lost`, the holds that `pin` and `add` hand over, and a mostly silent fleet.
- **The agent.** Real VMs, mappings, files of more than about 1 MiB, a real power cut of a host, and systemd. A reboot is a kill of the agent and a new boot ID. No bug was planted in quotas or encryption.
- **Ceph.** One monitor and one disk, of which neither fails, and only the three tests that are named above.
- **Security and tools.** The move to TLS, revoking a node that runs, `doctor`, the metrics, the alerts and the console.
