# Only a descendant displaces

## The problem

Keep-last must know which snapshot is newer, and a date says only when a publish arrived. [The design before](snapshot-ages.md) inferred the order from
whether a snapshot's writer had closed before another began. That took rows for writers, reports of their moves between shards, searches of holds,
fences that disowned a host, and ten minutes of grace. It bred 28 bugs. Three were still open, and each deleted a last checkpoint:
[a stale host that opens again](bugs/a-stale-host-that-opens-again-looks-like-a-rollback.md), [a release by somebody else](bugs/a-release-by-somebody-else-can-close-a-volume.md),
and [a revived checkpoint](bugs/a-revived-checkpoint-can-still-count-as-closed.md).

The first could not be fixed. A rollback and a stale host send the same requests, and need different outcomes.

## The options

The model `descent` has three writers that begin from any snapshot at any time. Its four shapes have 399,955 states (volumes), 510,951 (volumes that
send no marks), 31,498 (pushes) and 303,706 (scripts that name no writer).

| Y displaces X if | In the model |
|---|---|
| It is dated later | Loses a write |
| Its writer began after X's had closed, as before | Loses a write |
| It was opened from any step of X's writer | Loses a write |
| It was opened from X or a later step, and remembers one opening | Keeps a snapshot for ever |
| **The same, and it remembers several openings** | Holds |
| X's head is in its chain | Not modelled: each merge and squash would cut the line |

So each snapshot has a *mark*, which is its writer and step, and stores the marks from which its last eight writers began. Those facts never change, so a
partial listing, a lost hold or a recovery can only make a rule keep more.

## Callers that send no marks

| Option | In the model |
|---|---|
| They displace only their own steps | Each opening leaves a branch for ever |
| The node takes the newest snapshot's marks | Loses a write |
| **The node takes the marks of the last snapshot on the chain** | Holds |

A fork must therefore say that it is one, since sending no marks means something else.

## Pushes

`prune --label image=python --keep-last 5` is about builds that descend from nothing. So a push still displaces the pushes that were published before
it began. A volume that did so would lose a write, and so would a push that went by its arrival.

A script that names no writer may be a build or a VM's host. If it displaced only its ancestors, the bucket would fill. So it counts as a push, and is
safe from other pushes while it holds its head. At first a push that began before the release then displaced it, which
[lost a checkpoint](bugs/a-stale-push-displaced-a-scripts-checkpoint-after-its-release.md). The model does not have the time of the release, which mends that. A host should name its writer, or use a sandbox.

## Labels

`--keep-last 1` with no label deleted the only checkpoint of every sandbox but one. Descent ends that for unrelated volumes, but not for pushes, nor for a sandbox
that is opened from another's checkpoint.

- Refusing such a rule would have broken the stored ones.
- Grouping by all labels would have stopped deletion for a volume whose labels change with each checkpoint.
- **We made equal labels a condition between different writers only,** and only if the rule names no label. `--across-labels` lifts it.

## What it costs

A rollback that opens an older snapshot leaves its branch's last N. `retention plan` lists them, and `--abandoned-after` deletes them by age. That is off
by default, because the branch with the latest date may be a stale host's. Turn it on if you fence hosts before you move their sandboxes. A sandbox's rollback leaves no branch.

## Following marks in bounded memory

A pass drops displaced snapshots as it lists, and a chain's older part may be on a shard that comes later. So the oldest successor inherits the marks of each
snapshot that is dropped. Without that, a sandbox that had moved 100 times would keep the last N of each shard.

The first ranking kept each snapshot's list of newer ones, and merged lists through a map. For 60 families of 1,001 under keep-last 1,000 it took 17.5 s on a busy
machine, and the lists filled the memory. Now only displaced snapshots have a list, and a run of them shares one.

A mistake: a single family that filled a small memory was divided into up to 4,096 parts, each of which listed the namespace. A test ran for ten minutes. One family is now never divided.

## Prune on the server

`prune` had its own listing, choice and checks in the command. It is now a call, with the selector of a rule. The command asks for a dry run, and then has only those
snapshots deleted that the user has seen and that are still due. Each page of 10,000 lists the selection again, which keeps no state on a node, but is quadratic.
For millions of snapshots, set a rule.

The earlier `prune --keep-last` would find no writer open, and delete the checkpoints of running volumes. Its listing has a shape of its own, so that is refused.

## The simulation

`TestRetention` in `lab/sim` runs real passes beside volumes, forks, copies and pushes, under all faults but the loss of commits. Its checker knows only what each
writer began from. Five planted bugs were each caught within 41 seeds. Seed 231 once failed because the schedule had sent one report of usage where a sweep needs
several, so that the last pass did not list a shard.
