# Rebuilds that take long

## The problem

At 503ccc3, with 1.2 GB shards, nine of eleven nodes were killed under load and restarted. One replica
refused its leader's rebuild for four minutes, and one shard stalled for 58 s. No data was lost. Torture had
seen neither. I thought that was because its rebuilds take an instant. It is worse: a replica keeps 400,000
entries, so in a run of ten minutes most replicas catch up from the log.

## A deposed leader went on sending

The receiver takes one rebuild at a time, and the old leader's held the place. When it had ended, the new
leader sent everything again, since Dragonboat does not probe a follower that it believes to be behind its log.

This needed no bad luck. A new learner passes the start gate, which changes the leader. That leader begins the
rebuild, and a second later hands the shard back for balance.

| Option | |
|---|---|
| Let the old rebuild finish, and have the new leader go on from it | Wastes nothing. But every voter would have to keep its log for a rebuild that it does not send, and the leader would have to be told to probe. Not built. |
| **End a rebuild when another replica leads, and move no leader for balance while a replica catches up** | Built. A real change of leader still costs the part that was sent. |

`TestARebuildEndsWhenAnotherLeads` fails on 6fad8e2 with "another rebuild is under way". Its first version
passed there, by accident: it sent so slowly that the receiver hung up on the old leader. A slow sender now
sends empty pages while it waits.

## A replica that was being rebuilt called itself ready

The guess from the logs was that an old rebuild's rows had fooled it. The cause is wider. A replica compared
itself with the commit index in the last entries that it was sent, and one that needs a rebuild is sent none.
It still hears heartbeats, so after a second it was ready. That goes for voters too, which could then be asked
to lead, or let a working voter be removed. And it needs no change of leader, so the fix that was proposed, an
entry of the leader's term, would not have been enough: in `TestALearnerThatIsBeingRebuiltGetsNoVote` on
6fad8e2 the learner is promoted with such an entry.

Now a replica is not ready while it takes a rebuild, and it compares both its rows and its log with what the
leader reports by gossip. Promotion also needs the entry, for a report that is from just before an election.

## A restarted leader did not know a silent node's `replicas`

This could do harm. Half way from one replica to three, the only node with the new setting is down, and the
leader restarts. It then removed two voters, and writes were again on one disk
(`TestAnUnheardNodeMayWantMoreReplicas`). Keeping the setting on disk would not help a leader with a new
disk. Now, while a node that is not yet replaced has never been heard, only an even number of voters is
reduced. So a move still completes, and a shard keeps a three or a five that it has reached.

## What torture found

`testing.rebuild_kib` keeps 1,200 entries of log and slows rebuilds down. At 256 KiB a second they took only seconds, so the
ninth shape has 64, where they take from 5 s to over a minute. Neither first run broke a promise (185 and 129 faults), but
the second's logs had "another rebuild is under way" 31 times, from one leader to one follower.

Dragonboat forgets a rebuild when it is elected again, or hears late that an earlier one has failed, and asks for another.
Each refusal also made it shun that follower for a while, heartbeats included. A second request now waits for the first and
shares its outcome (`TestASecondRebuildOfOneReplicaWaitsForTheFirst`). With that, a rebuild can outlast its sender's
re-election, so it ends only when another replica leads, or after 5 s with no leader.

With these fixes (8e9ec33) `make torture-9` broke no promise in 127 faults and 100 rebuilds. Its logs still had that refusal
nine times.

Later I traced the ten in two more runs. Seven came within 2 s of the sender being frozen, or silently cut from the receiver. The other three
came as the leader changed, and the earlier rebuild ended within seconds. An old leader's rebuild holds the place until it hears of its successor, or has been
silent for 5 s. So the refusal is right, and only delays the next rebuild by that long. I left it.

## A rebuild near the peak

At cc98723, on twelve machines at five sixths of their capacity, replacing a dead one took the hottest shard over 5 s for 23 s
([slow-machines.md](slow-machines.md)). The logs pointed at leaders that moved. A profile here, with those moves gone, showed more: the rebuilds took 30%
of all the nodes' CPU time, and nearly three quarters of that on the receivers.

| Cause | Now |
|---|---|
| Each new replica changed its shard's leader | It [needs no change](start-gate.md#a-new-replica-needs-no-change-of-leader). |
| More leaders then moved for balance, by count, all at once | By load and one at a time. A hot shard stays. See below. |
| The receiver put sorted rows through its buffer, a flush and compactions, in a hurry | It writes the last level's files itself. That had cost 2.7 times the sender's CPU time, and now costs 0.9. |
| Rebuilds ran at 48 MiB/s whatever callers felt | 12 MiB/s for a node, in and out together, while its commits take over 10 ms. |
| For a follower that catches up, a leader read its log for 10 ms, twice for each commit | It reads for a fifth of the time since its last read, and eight entries at least. |
| For half a second after a promotion, with the dead voter still listed, each commit needed all three others | The removal follows within 0.1 s. |

The last two are by reading, and were not measured apart. **Not built:** a follower as the sender. Every node leads some shard, so that would only move the cost, and the follower
would have to agree with the leader on how much log to keep.

### Measured

Six nodes on two cores each, files in memory, 12 shards, 20 million rows (nearly all filler), `cache_mib` 256, `replace_after` 15 s. At 15,000 references a second with 95% pins, one node is killed: another one
in each pair of runs. The two commits alternated. The figures are of each second's pin p99, in ms, from the first replica's adding to the sixth removal.

| | 51a2730 | eed1298 | eed1298 with no slowing (two runs, afterwards) |
|---|--:|--:|--:|
| The median second, before the rebuild | 23, 19, 30 | 31, 20, 18 | 17, 25 |
| The median second, during it | 68, 74, 67 | 26, 23, 23 | 33, 28 |
| The worst second | 237, 174, 332 | 108, 47, 110 | 52, 62 |
| Seconds over 50 ms | 12 of 17, 12 of 15, 12 of 15 | 4 of 25, 0 of 29, 5 of 29 | 2 of 15, 2 of 15 |
| Leaders moved | 7, 9, 8 | 0, 0, 0 | 0, 0 |
| It took, in s | 14, 13, 13 | 23, 26, 27 | 13, 13 |

No run had a miss or a violation. The machine was shared, and the generator had four cores: up to 3 seconds of 15 were over 50 ms with no fault at all.
At 18,000 a second, with the generator's collector set to run rarely, its own stalls of 400 ms drowned the rest (median seconds of 69 and 37 ms).

**Slowing is a trade, and these runs hardly justify it.** It took 5 ms off the median second, and doubled the time with two copies. I kept it because there was
no disk here, and a real rebuild reads and writes its whole shard on the disks that commits wait for. That is a guess. Its cost grows: where commits always take over 10 ms,
1.2 GB take 100 s, and longer if a node is in several rebuilds. Catching up can then outlast the minute for which the log was kept, so now the log is kept until it has.
A reviewer worked out that a busy shard of over 6.5 GB could still outlast the log, and begin again for ever. So a rebuild gives way only for its first five minutes.

Nor did the shards differ in load here, by more than a third. So this shows nothing about a hot shard, or about rows that do not fit in memory.

### On separate machines

At d009461 I repeated the run that had failed: 200 million rows, 24 shards, twelve 8-core machines, 50,000 a second. The leader of the hottest shard was killed. Its six replicas were
rebuilt in 33 to 62 s, no leader moved meanwhile, and the worst 10 s had a p99 of 21 ms. But these machines also held 80,000, so it was 62% of their peak, and not five sixths.

**At five sixths, with one shard for each machine, it fails, and not because of the rebuild** (12c5768; twelve 4-core machines, 43,000 of 52,000 a second). The dead machine's shard went whole to a node that
already led one. That node served about 5,200 of the 7,200 a second that it was asked for, and both shards were over 5 s until the load ended, 75 s later. The other ten stayed well. No balancing can split a shard, so a node needs
room for one more: with *k* shards a machine, a peak below *k*/(*k*+1) of capacity.

### Leaders by load

A shard's load is how fast its log grows, averaged over 10 s. Followers know that too, so it outlasts a change of leader. It misses what costs
no log, such as reading cold chains, and the work of following. The search is the old one for chains of handovers, with weights. A shard below 64 KiB/s, about 250 references
a second, counts as that much, so a quiet cluster is evened out by count as before.

My first rule against flapping was that a move must take a sixth off the busy node. A node that led eight equal shards then never gave one to a node that led none.
It is in eed1298, and no test or run had that many. Now the margin is on the taker, which must stay a sixth below where the giver was. `TestBusyLeadersComeToRest` checks on random clusters that
the moves end, and that none raises the peak. Whether this adds capacity is unmeasured.
