# Cold starts, and a majority of lost disks

A shard no longer begins an era by itself, as this page describes. [It waits for an operator](bugs/a-shard-gave-up-commits-by-itself.md).

## The problem

The catalog must know when it may be a second history, because only then must it check the bucket before it grants. If it is told too
seldom, a copy deletes live data. If it is told too often, a failover needs the bucket, and pins stop when that is down.

A review also showed a loss that the gate knew of and ignored. Two of three disks were gone, and the third had been down for the last seconds.
The muster took "empty" for an answer, the stale log became the truth, and the layers under 30 of 30 running VMs were deleted.

## Where to count, on Raft

None of the others was built; they fell to reasoning.

| Option | |
|---|---|
| The leader remembers whether it mustered | The leader may have run all along, while the two that had the write were swapped. |
| Derive it from the replicas' process IDs or start times | A rolling restart changes all of them. |
| A log entry written by whoever musters | Only a leader can write one, and it may die first. |
| **Bits of the term** | Built. The term is synced before a replica speaks, and Raft carries it to every later leader. |

A count is not enough as the value. Every new cluster begins at 1, and a restore loads rows that may hold 1. So the first `Begin` in
a new count stores a random value beside the rows, and that is what the catalog sees.

The count is raised above the last *log*, and not above the highest term. Three replicas that muster for one power cut then count one start,
and a replica that crashes in a loop uses up no numbers.

Lost disks have their own bits, below those of forced starts. Sharing them was the first idea. But forced starts also rank member lists, and a
replica that opens a log of a new era announces its list, which may be older than the one that the others know.

## Rules that were not obvious

`lab/model/gate_starts.go` has a variant and a shortest trace for each. The full rules hold in 763,720 states for three replicas with
three restarts, and in 5.6 million for a change from four to three.

- **A replica below its floor is not running.** B returns empty, is let in, and A returns with an old disk before B has the write. A majority
  ran at every moment, and the write is gone.
- **A log that began empty is no copy until it reaches its floor,** across restarts too. The floor is written to a file once, and is compared with the log.
  A marker that is removed on catching up would leave a moment in which a power cut looks like a lost disk.
  It still counts while *another* log reaches that floor. The first version lacked this, and the torture run (seed 1) paused all four shards with nothing lost:
  one disk was half refilled when a second was wiped, and the third had every write.
- **A floor falls only by another pass through the gate.** It used to fall in place, and then two running replicas could elect a leader
  before the empty one had mustered.
- **Half of an even list is too few.** The list may really be one shorter, with a write on just those two.
- **A founding looks like a loss:** one log, and the others empty. It is told apart by a known commit, or else by the bucket. The founding can end between a
  voter's answer and the bucket's, so the voters are asked again before an era begins. The model does not cover this.

The model at first passed `halfIsEnough`, wrongly. Its candidates rose by one term at a time, so one that ran all along could never
reach a raised term, and that is the case that matters most.

The price: an era also begins when the one disk that is left had every write, since nothing can show that.

## PostgreSQL

The guard's row records its *home*: the server's start time, the database's OID, and the file nodes of both tables. It also records the transaction
that wrote it, which equals its `xmin` unless somebody else put the row there. That catches a restore of the data alone into the same tables. `Begin` draws a new
value if either differs, and every commit checks both. The system identifier and the timeline add nothing: neither can change without another
run of a server, and not every hosted service lets a role read them. Each epoch also has a random token, because a rollback issues an epoch's number again.

## An old primary that lingers

After a failover that only detached the standbys, every node stayed with the old primary, which still said that it was one. Leases are unlogged, so they went on working there.

| Option | |
|---|---|
| Use the primary with the highest timeline | A standby that is promoted by mistake would draw all nodes from a primary that works, and lose writes. |
| Move when one of the node's commits fails | A node with no lease makes no commit. |
| **Each node commits a probe, and moves when it hangs here and succeeds there** | Built. |

A frozen or powered-off first host used up the whole timeout of every other connection, so they now try first the host that the probe last reached.

## Replicas that stop on a live node

Only a silent node was replaced. Now a replica reports how long it has been stopped while its shard had a leader, and that counts as silence does.
The first test of a replica that cannot open its files failed: it took the gate twice a second, each time changed the leader, and no leader lasted
the second that it needs to change members. Its tries now back off to 15 s.
