# Retention inside the cluster

## The problem

`prune` runs on somebody's machine, keeps a whole namespace in memory, and has to be scheduled for each tenant. It has also
deleted the wrong snapshots three times: by [a host's clock and after a squash](snapshot-ages.md), and because the newer snapshots
that it counted could not be restored. Retention does the same work with nobody watching.

## Who chooses

"The last three of each sandbox" spans shards, since a sandbox's checkpoints are forwarded and merged. These were reasoned through.

| Option | Why not |
|---|---|
| Each shard keeps its own last N | It is safe, and keeps up to 180 times too many. |
| An index by label and age on shard 0 | Every publish would write to shard 0. |
| Shard 0's leader lists everything | One node would list 90 million snapshots in each pass. |
| **Namespaces are shared out among the shards, and each is listed from the shards that have some of it** | A pass costs as much as the namespace is large, even if little is due. |

Expiry needs no other shard, so it has an index on each, and costs only what is due.

The selector keeps the newest N of each group as the listing goes by. Whatever drops out has N newer ones, at that moment and
whatever is listed later. That one property answers several questions. A partial listing keeps more, never less. Two workers
can apply one rule at once. And memory holds only the survivors; if even those do not fit, the groups are divided by a hash.
`prune` now uses the same selector.

## What is checked again

As with the mark, choosing only proposes.

| Since the listing | What catches it |
|---|---|
| The rule was changed or removed | Each shard has the rule's version, and the deleting decision compares it. `SetRetention` replies only once every shard has the new one. Asking shard 0 before each batch is not enough, because a batch can arrive late. |
| The snapshot got a name | The ordinary tickets (I11) |
| Its expiry was put off, or it was given one | The deleting decision reads the row. |
| A newer snapshot was deleted, lost, or given an expiry | Each batch asks their shards again. |
| A newer snapshot rests on a layer that another shard has lost | Those shards ask the shards of their chains. Asking all shards, as `prune` does, would be 180 calls for each batch, and any paused shard would stop every rule. |
| A shard went back in time | It may have forgotten a name, a later expiry or a rule's removal, and cannot know. So retention waits with the collector for `gc resume`, and the dry run works meanwhile. |
| A squash copied the snapshot, and then its expiry was put off | The copy would expire in its place. `DeleteSnapshot` now refuses a replacement with another expiry. |

A snapshot with an expiry is outside the rule. If it counted among the newest, the rule would delete the older ones, and then it
would expire and leave nothing.

We considered suspending all rules after a restore until each is set again. With tens of thousands of namespaces, an operator would
script that and look at none.

## Which clock

Both ends matter: when a lifetime begins, and what time it is now.

The API takes a lifetime and not a time, so a caller's clock cannot choose one. A snapshot's time of creation is a median of three
clocks, but a new leader whose horizon lags can side with a slow host. The snapshot then also records the latest time at which it
may have been created, and ages from that.

"Now" is the earlier of two things. One is a time that two nodes' clocks have reached. The other is the horizon, which moves no faster
than monotonic time. The nodes' clocks alone would meet the promise about one wrong clock. But the nodes of one machine, or of one
time server, jump together, and would then delete everything. The horizon alone is wrong if the founder's clock was ahead, or if
`token_window` is raised. The price is that retention is late by the time that a shard had no leader, until the horizon catches up.

## How it was tested

The simulation in `internal/tenancy/retention` runs real shards. Users and faults act between any two of retention's calls, and deletions
arrive late. Each deletion is judged against what the users were told, by the true time. It catches nine of the thirteen planted
bugs, one of them only with more seeds. The others have tests of their own. The one about the slow host survived 400 schedules, because a
lagging horizon usually hides it. The one about a shard that has gone back was caught in one run and not in the next. That showed that the
schedules did not replay, because the hash that divides the groups had a random seed. It no longer has.

Its only failures with no planted bug, at seed 769 and under another schedule at seed 64, were its own mistake. A deletion has two
decisions with a call to shard 0 between them, and it judged the first by a rule that was set during that call. It now judges each
decision as it is made, and 6,000 schedules with 92,000 deletions pass.

## The pace

Three million snapshots a day are 35 a second. `make tenants-pace` deletes a backlog of 40,000 snapshots of one namespace, on three
nodes and four shards. These are single runs, on one machine with a load average of 60 to 100 on 32 cores. The snapshots share four layers,
so the collector has no part in them.

| Snapshots a second | Raft | PostgreSQL |
|---|--:|--:|
| Deleted by expiry | 26,400 | 25,500 |
| Deleted by age | 14,000 | 7,900 |
| Deleted by the last 2 of each of 4,000 sandboxes | 7,700 | 4,400 |
| Examined by a dry run, nearly all of them due | 26,000 to 31,000 | 14,000 to 34,000 |

At the dry run's rate, a pass over one namespace with a month of all those snapshots would take about an hour. That was not run.

## Not done

- A rule by age alone lists the whole namespace, although it could stop at the first young snapshot if copies did not keep their age.
- One large namespace delays the others of its shard by the length of its pass.
- If a rule keeps more than about 200,000 snapshots of a namespace under `per_label`, each pass lists it several times.
