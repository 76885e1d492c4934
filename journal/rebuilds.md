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
nine times, which I have not looked into.
