# The promise check with seed 64

These are the first runs of full length since the log in the bucket, the doubt and sandboxes were switched on. A model that wrote neither the product nor the check ran them.
Each configuration ran once, with 300 s of faults and about 1.5 cores or more, on a machine that was busy with other tests.

## The runs

| Commit | Configuration | Faults | Calls | Among the faults | Result |
|---|---|--:|--:|---|---|
| a755c8c4 | `sandboxes` | 74 | 26,888 | A new shard | Held |
| a755c8c4 | `tickets` | 58 | 27,546 | `no_disks` | Held |
| 10796513 | `disasters` | 52 | 39,980 | `old_disks`, `rolled_back_disks` | Held |
| 10796513 | `pgdisasters` | 49 | 66,392 | `empty_database`, `old_database` | Held |
| 10796513 | `upgrade` | 68 | 23,244 | `no_disks`, `rolled_back_disks` | Held |
| 10796513 | `wakes` | 58 | 23,299 | Waking during a recovery, and after one | Held |
| 1b7d181f | `squashes` | 54 | 25,269 | `old_disks`, `no_disks` | Held |
| 1b7d181f | `tenants` | 55 | 27,722 | `old_disks` | Held |
| 37721a90 | `powercuts` | 68 | 17,260 | 8 power cuts | Held |
| 37721a90 | `postgres` | 79 | 34,383 | All five lasting faults | Held |
| 37721a90 | `pgtenants` | 59 | 68,854 | `old_database`, `empty_database` twice | Held |
| 37721a90 | `failover` | 116 | 48,012 | 36 failovers | Held |
| 37721a90 | `noresend` | 101 | 10,616 | | Held |
| 37721a90 | `mappings` | 101 | 3,005 | | Held |
| 37721a90 | `plain` | 80 | 65,008 | | Held |
| 37721a90 | `losses` | 55 | 60,545 | 5 lost layers, `two_lost_disks` | Held |
| 37721a90 | `moves` | 57 | 31,390 | 6 returns of former nodes | **One violation of 34,** traced to the check |
| 180ff416 | `outage` | 2 | 394,330 | | Held |

After a power cut, deletion resumed within 13.2 s of the 60 allowed. Service beside a dead node took up to **9.5 s of the 10 allowed,** so that promise has little room.

## The violation in `moves`

`no_needless_pause` said that shard 1 waited for an operator with no unclean stop. The nodes' logs show this:

| Second | Event |
|--:|---|
| 99 | The shard is being moved, and node 1 becomes a voter beside nodes 3, 4 and 5. |
| 103 | Node 3 is killed. No voter has been removed yet. |
| 105 | `status` shows three ready replicas. The rule takes those for all the members, and forgets node 3. |
| 106 | Node 5 is killed. Two of four voters run, which is no majority. |
| 125 | Both are back on old disks. The shard regroups with four replicas, and doubts, since G11 needs a majority that kept its logs. |

The rule has always allowed a doubt after two members were down at once, but it counted only one. A dead member now counts until its node is heard again or a new replica has replaced it.
`status` does not list voters, so the check cannot see a dead fourth voter's removal. Only in that case could the rule now excuse a doubt that it rightly accused before.
`doctor.py` has a lie for each of the two ends, and all six lies of this rule are caught. The same record was judged again, and holds. The run was not repeated. **No second reviewer has checked this change yet.**

The product is cautious here: any two of four voters have every commit, so this doubt guarded nothing. And the list of promises speaks of a crash of "most" replicas, where during a move half is enough.

## What did not run

- For lack of cores and time: `secure`, `growth`, `clocks`, `window`, `five`, `lasting`, `retention` and `syncs`. `disks` was stopped after two minutes to free its cores, and was not judged.
- **The faults `lagging_survivor` and `runs_without_the_bucket` have still never run** since the check was changed. So no real record has met the excuses for a deposed majority.

A disaster and its runbook took up to 290 s, or longer than the whole 300 in `tickets` and `tenants`. So a run has only one to three, and passes without saying which kinds it has left out.
Reading each snapshot's chain in turn after a recovery took 50 to 175 s of that. Until that is done side by side, run each kind by itself with `check.py --faults`.

## Promises that this check does not judge

The brief, the requirements for sandboxes and the log, the guarantees, the changelog and the guides to sandboxes and the trash were compared with [the list](../docs/evidence/promises.md). Other tests cover many of the following.

| Gap | Promises |
|---|---|
| Listed, with no rule | 8, 42, 72, 79, 80, 84 to 87, 90 to 95, 102, 107, 109, 110, 112 and 114. Those that guard data are `salvage` (42, 85), damaged logs (102), a VM's one moment (72), a deposed writer's overlay and a sandbox's head (110), and the safe defaults (112). |
| Judged only in part | 97: sandboxes are judged by sequences and heads, and their agents write no bytes. No rule or expiry applies to them, and `upgrade`, `wakes` and PostgreSQL have none. |
| | 101: `recover` is never interrupted. 103: nothing checks that an idle shard writes nothing. 111: nothing waits for the 30 minutes to end, or fills a quota from the trash. |
| | 115: each pin is restored by the caller's own code or by an agent. `attach` and the other commands never meet a lost pin. |
| Not listed | `node may-stop` allows no stop that would stop a shard. |
| | A late `ResumeCollector` ends no later pause, alarm or doubt. |
| | A sandbox that is opened with `durable` is never provisional. None expires under a writer. A fork or a rollback has the files of its source, and an undeleted sandbox is whole. |
| | Nothing leaves the trash while the collector is paused. |
| | A shard and `fsck` read the log back, and find its damage. |
| | A renewed grant keeps its labels, and one tenant's volumes block no other's checkpoints. |
| | `push --parent` gives no saved VM another disk. After a reboot, `attach NAME` serves what the name points to now. |
