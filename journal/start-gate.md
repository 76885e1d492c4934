# The start gate

## The problem

A and B commit while C is down. A and B die, and B returns with an old disk. B and C elect a leader, and
the write is gone. If it was a hold, a running VM loses its layers. All three engines that were tried
lost the write ([engine.md](engine.md)). A disk cannot tell that it is old, so every start is suspect.

## Options

The first three were tried before this code, with three replicas and tiny data.

| Option | Result |
|---|---|
| Wait for all replicas, then start them all | Lost the write in 8 runs of 12. |
| Start them one at a time, the best log first, up to a bare majority; replace empty and outdated ones under new IDs | Kept the write in every run. |
| The same, after growing from three to five | Two old disks were a majority of their outdated list, and lost it in 4 runs of 8. |
| **Start them all, each with a floor** | Built. |

We set out to build the second. Writing it down showed two holes, by reasoning and not by a run. "One at
a time" needs a lock among replicas that have no leader, and it must also cover one that was admitted and
then froze before it started. And a bare majority of the new list can contain a whole majority of the old.

The bare majority is only a way to make the best log's vote necessary. We carry Raft's messages
ourselves, so we can say that directly: a replica drops every request for votes, in or out, whose log is
below the best log that it saw after its start. Raft's proof needs just that a voter which acknowledged
an entry never helps a candidate without it. A replica either remembers, or has a floor that covers what
it forgot. Then order and number do not matter, an outdated list cannot elect, and an empty disk is only
the oldest disk: it keeps its ID, and needs no change of members.

What is left of the earlier design is the way in beside a working majority: commit, change leader, commit
again. Without the change of leader, Dragonboat panics with `invalid commitTo`.

## The two open cases

**Disks from before a change of members.** The floor settles elections. It remains to know whom to ask.

- Every node remembers the latest committed list of every shard, hosted or not, and tells whoever asks.
  The logs alone are not enough: a removed replica has deleted its own, and would answer "empty" to an old
  disk that still lists it.
- A voter whose promotion is in some log, uncommitted, is asked too.
- Commits wait while a promotion is in flight. So any log with a write that counted on the new voter also
  knows that it is one. Without that, the floor would have to come from replicas that may not stand for
  election, and a power cut could leave a shard with no possible leader.
- A replica that is alone in its outdated list needs no messages to elect itself. The log refuses to
  record that vote (`TestAnOldDiskDoesNotElectItself`).

**Forgotten votes with five replicas.** The guess was to jump the term far ahead. It is not needed. Say
the absent X holds our forgotten vote for term U. If a member of the majority that vouched has seen U,
then our pass is at U or later, and we have voted for ourselves. If none has, X cannot win U: it needs one
of them, and they all have an entry that it lacks. Nor will we hear X again, as it is below our floor. Only
a forced start jumps, by 2³², and those high bits also rank its member lists above all earlier ones.

## What else it took

- **A floor can outlive its log**, if the best replica loses its disk before the election. A replica that
  is below its floor and has no leader musters again.
- **A loss can be certain.** A damaged replica often still knows how far the shard had committed. If no
  usable log reaches that, the shard waits for an operator instead of going on quietly.
- **Founding is the same gate.** A founder writes the first entries itself, and then musters.

## The pause after a forced start

A forced start may lose holds, so deletion must wait for the operator. At first the survivor raised an alarm in
memory for five seconds, and a chore of the collector committed the pause. A reader saw that this could be
skipped: by a crash, or by a bucket that was away for those seconds, since the collector waits for the bucket.
Nor did condemning look at the alarm, so it raced with the chore.

| Option | Why not |
|---|---|
| A marker file on the survivor | It is not replicated, and must be removed in step with a commit. |
| The forced start writes the pause into the log | The engine would have to know the catalog's rows. |
| A field in the state row | It needs a new format, for something that few shards ever have. |
| **A row for each era** | Built. |

The terms already count forced starts, durably and on every replica. An epoch's first decision looks for the row
of its era, and writes it together with the pause if it is missing. A shard that was forced under an older
binary pauses once more after the upgrade. `TestAForcedStartPausesWhateverFollows` has the cases.

The other alarm, for replicas that differ, waited for the bucket too and was not seen by condemning. Both are
fixed, and since 416c348 a replica notes it on disk, so that it outlives a restart.

A pause alone proved too little: a forced shard now also [settles](forced-start.md) before it grants.

## Evidence

`internal/engine/raft/gate_test.go` has each scenario on real disks. With the floor taken out, four of
those tests failed, three of them by reading the old value. With the wait taken out, three failed.
`make mutants` repeats one such removal. `TestFaultsUnderLoad` stops any number of nodes under load and
spoils one's disk: seeds 2 to 7, of 20 rounds each, lost nothing, with three and five replicas.

## The model, and two holes

A reviewer who had not written the gate modelled it (`lab/model/gate.go`). With a fixed list of three or five
the argument above holds, within the model's bounds, and needs no jump of the term. It missed two things,
both around a change of members. Neither was staged on real disks, as each needs several messages to be
late in just the right way. The model reproduces them, and unit tests check the new rules.

**A removed replica could still count what another had forgotten.** This lost a write. Every
replacement passes through it, since it ends by going from four voters to three.

1. D's removal from A, B, C, D is committed. D has the entry, but does not know that it is committed.
2. D stands, two terms ahead of A and C. B votes for it, and loses its disk.
3. B musters. D is no voter, so it is not asked, and nobody reports its term.
4. D's request reaches A. With B's forgotten vote, that is three of four.
5. C stands in the same term. With B's new vote, that is two of three.

The two majorities meet only in B. The same goes for an entry that B acknowledged to D (`removedMayLead`).
Asking D is no cure, because it is usually removed for being dead. Nor is a jump of the term, by reasoning:
D's own term may come from the same jump. Now nothing is sent to a replica that is known to be removed, and
a muster waits until every voter reports that it knows the list. The filter is on what goes out, since a
request that has been let in may wait in a queue and be granted later.

**A floor could come from a replica that may not stand.** N's promotion is committed, and N does not know
it. A new leader's first entry reaches only N, and then that leader loses it. N has the best log, so that
is the floor, and N takes itself for a learner. Nobody can be elected, and `force-start` declines, as the
muster succeeds. Now a learner's log sets no floor (`floorFromALearner`).

The model also made two assumptions explicit, which `docs/internals/replication.md` now states. One is that the old
list's voters need not all have lost their disks to be misled: one that never heard of the change counts
too. The other is that a leader which a whole majority has forgotten stays forgotten.

Its first version cried wolf, by asking of an entry committed only through a later one that every leader
of a higher term have it. That is figure 8 of the Raft paper.

## A new replica needs no change of leader

Replacing a dead machine changed the leader of six shards at once, at peak ([rebuilds.md](rebuilds.md)). A replica that has never run
has nothing to forget. But it cannot know that: with a wiped or old disk its second run looks just like its first.

| Who says that it is new | In the model (`gateNew3`) |
|---|---|
| The replica, because its disk is empty | Two leaders in one term (`emptyMeansNew`). |
| The leader that added it, once, from memory | Two leaders (`welcomeWithoutCommit`). That leader may be long deposed, and the replica promoted since. |
| Any leader, once, after a commit | That leader may hold an acknowledgement from an earlier run (`anyLeaderWelcomes`), and Dragonboat would panic. |
| A leader that has had no acknowledgement from it | Not modelled. One from an earlier run may still be on its way. |
| **The leader that added it, once, after a commit** | Holds. Built. |

The argument is short. The ID did not exist before this leader's term T. A muster, or a vouching with a change of leader, gives it a term above T.
So only a welcome lets it speak in T, and there is one. And the commit, made after it stopped, shows that no later term had a leader. If the
answer is lost, or the leader changes first, it takes the old way in. The welcome rides on the first vouching call, so older nodes just ignore it.

My first shapes, one to two voters and three to four, passed the first two variants too. Two majorities of two or of four
share two replicas, so one that forgets does no harm. It takes two to three. `TestOnlyAReplicasFirstRunNeedsNoChangeOfLeader` fails if the leader never
welcomes, and if it does so twice.

A restarted replica still changes its shard's leader. The model shows no need for that but Dragonboat's, so it might be spared when its log
has all that the leader remembers. That is now done with [a mark on tmpfs](restart-marks.md), unless the machine has rebooted.
