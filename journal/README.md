# The journal

Each entry tells the story of one design decision: the problem, the options that were tried with their numbers, the choice, and what failed.
Entries describe the system as it was when they were written. For what is true now, read [the documents](../docs/README.md).

**Older entries use older names.** Packages have moved since, and many words have been replaced. [The table at the end](#older-names) translates them.

Each bug has a file in [a folder of its own](bugs/), and [one table](bugs/README.md) lists them all.

## Deleting safely

- [Two-phase deletion](two-phase-deletion.md)
- [Tokens and tombstones](tokens-and-tombstones.md)
- [Deleting needs proof](deleting-needs-proof.md)
- [What the models showed about "deleting needs proof"](modelling-ownership.md)
- [The wait after a cold start, while leaders move](waiting-while-leaders-move.md)
- [Racing the store's conditions](racing-the-stores-conditions.md)
- [What an answer waits for](early-answers.md)
- [The doubt](doubt.md)
- [Doing without rounds](without-rounds.md)
- [Holders with tickets](tickets.md)
- [A collector that keeps up](collector-pace.md)
- [A budget for background work](background-budget.md)

## The catalog

- [The key layout](key-layout.md)
- [One check of versions, one migration, and samples of data](versions.md)
- [Dividing the catalog](dividing-the-catalog.md)
- [Sharding](sharding.md)
- [A token names its shard](named-shards.md)
- [Starting a fork with one write of the log](starting-a-fork.md)
- [The hold of an open comes before its place](early-holds.md)
- [The links of popular templates linger](idle-links.md)
- [An all-clear in place of a question for each publish](all-clear.md)
- [When to forward a child](forwarding.md)
- [Names, labels and times](names.md)
- [Names without shard 0](names-without-shard-0.md)
- [A sandbox is a row](sandboxes.md)
- [A sandbox's labels and parent](sandbox-labels.md)
- [What a scheduler needs](a-schedulers-calls.md)
- [The agent's receipts](receipts.md)
- [The VM's record](the-vms-record.md)
- [The agent starts VMs](starting-vms.md)
- [Calling an agent from another machine](remote-agents.md)
- [Flushed writes](flushed-writes.md)
- [A snapshot's age, and what a squash owes to a deletion](snapshot-ages.md)
- [Only a descendant displaces](descent.md): marks replace the inference of which snapshot is newer.
- [Explaining the catalog without slowing it](seeing.md)

## Recovery

- [Backup and restore](backup.md)
- [A mirror in another region](mirror.md)
- [Shipping the log](shipping-the-log.md)
- [Forced starts](forced-start.md)
- [Cold starts, and a majority of lost disks](cold-starts.md)
- [Mistakes of an operator that lost data](operators-mistakes.md)
- [Volumes after a restore, and after a reboot](volumes-after-a-restore.md)
- [Keeping one outage from becoming another](outages.md)
- [Pacing the calls that need the store](pacing-calls-to-the-store.md)
- [Slow and throttled stores](slow-stores.md)
- [Overload](overload.md)
- [One door](one-door.md)
- [What a surplus call costs](surplus-calls.md)
- [Cancelling abandoned pins](cancelling-pins.md)
- [Calls in batches](batched-calls.md)
- [Fewer packets and wake-ups](fewer-packets.md)

## Replication

- [The engine](engine.md)
- [Staying with Dragonboat, and how many replicas](raft-library.md)
- [PostgreSQL as the second engine](postgres.md)
- [The start gate](start-gate.md)
- [Regrouping, and one command to recover](regrouping.md)
- [Salvage: going back in time in one process](salvage.md)
- [No more reserves](no-more-reserves.md)
- [An idle shard writes nothing](idle-shards.md)
- [Trying to break the log, once the rounds had gone](breaking-the-log.md)
- [Eight suspicions that had no test](loose-ends.md)
- [Keeping the replicas that a recovery displaces](given-up-replicas.md)
- [Restarting beside a dead node](restart-marks.md)
- [What a review and real power cuts found in the new log](lost-write-ahead-log.md)
- [The stall when a machine dies](failover.md)
- [Noticing a dead leader, and stopping without a stall](failure-detector.md)
- [Machines that are slow, and not dead](slow-machines.md)
- [A leader that cannot do its job](unfit-leaders.md)
- [Rebuilds that take long](rebuilds.md)
- [Draining nodes, and zones](draining.md)

## The catalog's speed

- [What a reference costs, and one hot snapshot](cost-of-a-call.md)
- [One hot shard](hot-shard.md)
- [The arbiter never waits for the disk](cold-rows.md)
- [The size of a commit](size-of-a-commit.md)
- [A new leader's cold cache, and Pebble without cgo](cache-without-cgo.md)
- [Every run against the targets](runs/against-the-targets.md)
- [The benchmarks of earlier commits](earlier-benchmarks.md), and [the full records of later runs](runs/), with [their raw results](runs/results/)
- [What a reference costs, and how to make that a tenth](ten-times.md)
- [Where the production shape's CPU goes](cpu-of-the-production-shape.md)
- [Two billion layers on many machines](run-at-scale.md)
- [A replica's rows are in memory, with checkpoints](replica-checkpoints.md)
- [A start uses all cores](starting-on-all-cores.md)
- [Rows in packed pages, and not in typed records](packed-pages.md)
- [Rules that cost microseconds](lean-rules.md)
- [Searching for many rows together](searching-together.md)
- [A recount before every deletion](recount.md)
- [Trying to break the new core](breaking-the-new-core.md)
- [A committee of witnesses, and batches of seals](witness-committee.md)
- [One chair for all nodes' seals](the-committees-chair.md)
- [The waits of a publish](checking-beside-the-log.md)
- [Increments: several writes of the log at once](increments.md)
- [The cost of closing the losses](the-cost-of-closing-the-losses.md)
- [Where the documents promised less](where-documents-promised-less.md)
- [A cheaper publish](lean-publish.md)
- [The disk, on one machine](log-sync.md)
- [Young rows stay in memory](write-back.md)
- [Compaction, and what else a node spends its time on](compaction.md)
- [When a node collects its heap](garbage-collection.md)
- [Many calls on one connection](trunk.md)
- [A few connections for each host](connections.md)
- [Probes and heartbeats](chatter.md)
- [Lateness must make no work](lateness.md)
- [Relays, direct connections or cells](cells.md)
- [Sixty thin shards, and twenty buckets](thin-shards.md)
- [Lending a hot snapshot](hot-snapshots.md)
- [What a hold waits for, and several commits in flight](commits-in-flight.md)
- [Relayed frames wait for each other while grants are late](gathering-relays.md)
- [Moving a leader only when that pays](moving-leaders.md)
- [Clients that have only the .proto](stock-clients.md)

## Layers and stores

- [The layer format](layer-format.md)
- [The layer format, version 2](layer-format-2.md)
- [The layer format, version 3](layer-format-3.md)
- [Importing container images](container-images.md)
- [Pushing noise](push-speed.md)
- [Making a checkpoint durable sooner](durable-sooner.md)
- [Multipart uploads](multipart.md)
- [A big layer is several plain objects](plain-objects.md)
- [The local store](local-store.md)
- [Checking a bucket, and watching it](watching-the-bucket.md)
- [What real stores do differently](real-stores.md)
- [Saying what is being waited for](telling-waits.md)
- [Emptying a full bucket](full-bucket.md)
- [Temporary credentials for the bucket](sessions.md)

## Volumes and VMs

- [Lazy restore](lazy-restore.md)
- [The host's cache](host-cache.md)
- [The overlay: sparse files and a map, in generations](overlay.md)
- [Checkpoints of a volume, through crashes and merges](checkpoints.md)
- [When to merge, and what](merge-policy.md)
- [Merging the ancestors of many forks once](shared-merges.md)
- [A checkpoint's two moments: captured, and durable](captured-and-durable.md)
- [Forking and rolling back on the host](forks-on-the-host.md)
- [An hour without the bucket](an-hour-without-the-bucket.md)
- [Working sets: a list of pages, and no copy of them](working-sets.md)
- [Crowds, herds and disks alone](crowds-and-herds.md)
- [Storing a working set together](storing-working-sets-together.md)
- [Guesses must pay for themselves](guesses-must-pay.md)
- [Fetching from peers](fetching-from-peers.md), [a rollout with them on 34 hosts](runs/rollout-with-peers.md), and [making its forks cheaper](cheaper-forks.md)
- [Relatives share memory](relatives-share-memory.md)
- [Where a cold resume spends its time](cold-resumes.md)
- [Checkpointing a stock QEMU](qemu-checkpoints.md)
- [Tracking a VM's writes, and copying ahead](tracking-writes.md)
- [Trying to corrupt a guest with the tracked capture](breaking-the-tracked-capture.md)
- [Trying to break pointers, balloons, holes and hedges](breaking-the-data-path.md)
- [Trying to break the last changes](breaking-the-last-changes.md)
- [Testing real VMMs, and refreshing forks](real-vmms.md)
- [A generation ID for each fork](generation-ids.md)
- [Three suspicions about VMMs that were tried](suspicions-about-vmms.md)
- [Switching the tracked capture on](switching-tracking-on.md)
- [Copying a VM's pages into its volume](copying-pages.md)
- [Letting QEMU's balloon return memory](balloons.md)
- [Should the kernel cache a volume's disks?](disks-through-fuse.md)
- [VMs must outlive the agent](surviving-the-agent.md)
- [A volume's share of the disk](a-volumes-share-of-the-disk.md)
- [Closing a volume](closing-a-volume.md)

## Hosts and SDKs

- [A killed process is not a fenced host](holds-on-hosts.md)
- [The token journal](token-journal.md)
- [Heartbeats, suspects and the fence agent](heartbeats.md)
- [A log of fences](a-log-of-fences.md)
- [Idle shards](idle-shards.md)
- [How many shards a cluster is founded with](how-many-shards.md)
- [A hot snapshot](a-hot-snapshot.md)
- [Reading without the shard](renewing-urls.md)
- [Retries, failover and abandoned requests in the SDK](sdk-retries.md)
- [SDKs for Python and TypeScript](three-sdks.md)

## Security and tenants

- [Credentials](security.md)
- [API keys and grants](grants.md)
- [Where the keys of layers live](encryption-keys.md)
- [Hostile callers](hostile-callers.md)
- [What one stolen host and one tenant's key could do](stealing-from-a-tenant.md)
- [Guarding against empty variables, hostile layers and our own tools](untrusted-input-and-tools.md)
- [Fair admission](fair-admission.md)
- [Bounding a caller's holds](bounding-holds.md)
- [Usage and quotas](quotas.md)
- [Warnings that stood in for safe defaults](safe-defaults.md)
- [The trash](trash.md)
- [Late requests](late-requests.md)
- [Four losses, and which a design can end](losses-that-no-design-ends.md)
- [A feed of events](events.md)
- [Deleting a tenant](deleting-a-tenant.md)
- [Copying to another repository](copying.md)
- [Retention inside the cluster](retention.md)
- [Retention that looks only at what has changed](retention-of-changes.md)
- [Retention reads only what is at stake](reading-only-what-is-at-stake.md)
- [Each shard applies keep-last to its own sandboxes](retention-on-each-shard.md)
- [A shard's jobs have only what they need](a-shards-jobs.md)
- [Listing millions of snapshots](long-listings.md)
- [Tests that failed by chance](tests-that-failed-by-chance.md)
- [Push and attach do not guess](push-does-not-guess.md)
- [Letting tenants into the console](console-for-tenants.md)

## Testing, measuring and the repository

- [Deleting the allowances for older programs, and `wait_for_store = "never"`](clearing-the-ground.md)
- [The product, the lab, and the field's words](product-and-lab.md)
- [The simulation](simulation.md)
- [Simulating the log in the bucket](simulating-the-log.md)
- [Testing upgrades](testing-upgrades.md)
- [A review of the tests that the log and sandboxes replaced](replaced-tests.md)
- [Planted bugs that went stale](planted-bugs-that-went-stale.md)
- [The promise check up to 1eaaa134](runs-of-the-promise-check.md)
- [Reviews of the promise check](reviews-of-the-promise-check.md)
- [The promise check on the log in the bucket](checking-the-log-in-the-bucket.md)
- [Checking the doubt, tickets and sandboxes from outside](checking-the-doubt.md)
- [The promise check with seed 64](promise-check-with-seed-64.md)
- [The promise check with seed 65](promise-check-with-seed-65.md)
- [The promise check with seed 66](promise-check-with-seed-66.md)
- [The fault tests with seeds 67 and 68](promise-check-with-seeds-67-and-68.md)
- [The promise check with seed 71](promise-check-with-seed-71.md)
- [The promise check with seed 72](promise-check-with-seed-72.md)
- [The promise check with seed 73](promise-check-with-seed-73.md)
- [Suspected bugs that nobody has followed](bugs-suspected-and-not-followed.md)
- [The promise check with seeds 74 and 75](promise-check-with-seeds-74-and-75.md), and [with copies and salvages](promise-check-with-copies-and-salvages.md)
- [The promise check with seeds 91 to 93](promise-check-with-seeds-91-to-93.md)
- [The promise check with seeds 93 and 94](promise-check-with-seeds-93-and-94.md)
- [The first promise checks of 0.4](first-promise-checks-of-0.4.md)
- [The promise check with seed 131](promise-check-with-seed-131.md)
- [One runner for three fault tests](one-runner.md)
- [What the lab's tools share](lab-plumbing.md)
- [The torture test](torture.md)
- [Earlier runs of the torture test](torture-runs.md)
- [Earlier runs of the audit](earlier-audits.md)
- The former pages of evidence: [the torture test](evidence/torture.md), [the audit](evidence/audit.md) and [the planted bugs](evidence/mutants.md)
- [The grid of faults on one machine](grid-of-faults.md)
- [Where the time goes](where-the-time-goes.md)
- [How the benchmark measures](benchmark-method.md)
- [A benchmark that can show ten times the capacity](cheap-benchmark.md)
- [Documents that a newcomer can use](documents.md)
- [The first ten minutes](first-ten-minutes.md)
- [Kubernetes](kubernetes.md)
- [Following the guides to the mirror, Kubernetes and fleets](following-the-guides.md)

## Older names

| An older entry says | It is now called |
|---|---|
| settle (a shard); mend; remind | recover; repair; resync |
| gleaner | orphan-hold sweeper |
| walk (of the bucket) | bucket scan |
| stray | orphan object |
| filler | synthetic row |
| spread (of object keys); tip | hash prefix; leaf |
| ticket, stamp, redeem (of a name) | intent, prepare, commit |
| keepers (of a layer) | references |
| muster; vouch; charter | poll of all voters; quorum confirmation; bootstrap configuration |
| keeper; steward; heir; duty (in the Raft engine) | replica supervisor; leader controller; transfer target; node state |
| pulse; strain; fuse (in the Raft engine) | heartbeat; throttle; breaker |
| trunk | multiplexed connection, in `internal/transport/mux` |
| door; screen | admission control; validation |
| chore; bell | background task; notifier |
| rest; patience | interval; timeout |
| memo; ledger (the SDK's file) | cache; `internal/base/kvfile` |
| `tidemark bench`, `tidemark torture` | `tidemark-lab bench`, `tidemark-lab torture` |
| `internal/bench`, `internal/torture`, `internal/sim`, `test/audit`, `test/mutants`, `model` | the folders of the same names in `lab/` |
| historian; referee (in the simulation) | recovery checker; ownership checker |
| `peers` | `lab/baselines` |
| `internal/access`, `internal/insight` | `internal/server/auth`, `internal/server/status` |
| `internal/watch`, `internal/settle`, `internal/cluster` | `internal/hosts`, `internal/recoverer`, `internal/engine/raft/cluster` |
| the baseline | the commit 294d02c |
