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
  record that vote. No test reaches this.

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

## Evidence

`internal/engine/raft/gate_test.go` has each scenario on real disks. With the floor taken out, four of
those tests failed, three of them by reading the old value. With the wait taken out, three failed.
`make mutants` repeats one such removal. `TestFaultsUnderLoad` stops any number of nodes under load and
spoils one's disk: seeds 2 to 7, of 20 rounds each, lost nothing, with three and five replicas.

The argument for forgotten votes is on paper. Its test checks the pass and the refusal, and does not stage
a double vote. The floor has not been model-checked.
