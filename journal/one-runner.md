# One runner for three fault tests

## The problem

The torture test, the audit and the promise check all break real processes and judge a record. Together they have 23,000 lines, in two languages.
Each had its own way to list, seed, start and report its runs, and none knew of the others. So the full runs were seldom made together, and when they were, they starved each other.
[Ten of 22 runs](evidence/torture.md#results) once failed at a load average of over 280.

## The options

| Option | |
|---|---|
| Delete two of them, since no planted bug names a test of either | That would lose what only they do, as below. It also shows that `lab/mutants` cannot yet say what a harness is worth. |
| Port everything to one cluster, record and checker | It is the aim. Each ported rule must be shown as strict as the old one, and each new pairing of a load and a fault needs its own excuses. Not built |
| Run the two Go workloads in the promise check's namespaces, through their `--cluster` | Torture would lose its record of DELETEs, so its own cluster would have to stay. Not built |
| **One table, scheduler and report, with a small adapter for each** | Built. No workload, fault or rule changed. |

`lab/promises/all` has every configuration, builds what they need, gives each run its own namespaces and directory, and keeps within a number of cores.
With seed 1, the shapes of torture and the audit's tests get the seeds that they had.

**There are still two ways to start a cluster, three libraries of faults, three records and three checkers.**

## What each alone has

| | |
|---|---|
| Torture | 1,500 calls a second in an open loop. Proxies that repeat and delay calls between nodes. Stale and cut listings, and DELETEs that fail for some keys. A running copy of the cluster. The system clock. Several buckets. Nodes that join, or are lost for good. |
| The audit | `salvage`, zones, removed nodes, recoveries of single shards, a fence agent that succeeds, the SDK's journal, `why`, and Ceph. |
| Both | They need no root, run in CI, and can run on separate machines. |
| The promise check | File systems that fill up and lose power, PostgreSQL's failover, upgrades, the trash, floods, tracked VMs and sleeping shards. |

## How to go on

1. Give each entry of that table a planted bug that only its harness catches.
2. Move the audit onto torture's cluster and faults. Both use `internal/local`, and torture has the kinds of fault that the audit's storms have. Its main job and the rules P1 to P6 can then go.
3. Keep the promise check's checker apart until last. [Checkers that share no code](lab-plumbing.md) cannot share a mistake.

## A starved run fails

A run of the promise check takes about 1.1 cores, and one of torture fills 3, so it is given 4. With 0.6 to 0.75 cores each, two of the first three runs [with seed 66](promise-check-with-seed-66.md) broke a time limit.
So the runner sets cores aside for each run, where `-j` only counted runs.
