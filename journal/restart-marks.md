# Restarting beside a dead node

**The marks have been removed.** They let an old disk skip the start gate, and [no repair closed that](bugs/restart-marks-let-an-old-disk-skip-the-gate.md). The rest of this page is history.

## The problem

With one of three nodes dead, a clean restart of another stopped their shards until the dead one came back. Two nodes ran with
intact disks and answered nothing. The [start gate](start-gate.md) waits because a disk cannot show that it is current. The same
rule made every restarted replica change its shard's leader, so a rolling restart moved every leader three times.

## Options

Only the last was built. The others fell to reasoning.

| Option | |
|---|---|
| A "stopped cleanly" file on the disk | A snapshot of the disk has it too. It does nothing for a kill. |
| A one-time value in the bucket | It would cover reboots, but it is safe only if every start needs the bucket. |
| The survivor vouches alone | It may lack a write that only the dead node and the old disk had. |
| Five replicas | Works, reboots included, and [costs more](raft-library.md#three-replicas-or-five). |
| **A mark on a tmpfs, written before each vote or acknowledgement** | No disk can bring back an old one, and a reboot loses it, which is safe. |

## What the mark holds

The first idea was "the log contains the marked entry". That also accepts a disk from a copy of the cluster that has gone further. So the mark has
two states, the last one that was synced and the one being written, and the log must equal one of them. That is two small writes to memory for each sync.
A state is the term, the vote, the end of the log and the version of the member list.

It also holds two things that a running replica knows and its log does not. One is its floor: a replica that had not reached it takes the gate again. The other is the
latest member list that its node has reported, because another replica's muster may have counted on that.

The marks go by the node's URL and not by its directory. Otherwise a run on a copy of the directory would leave the original and its mark in agreement, and both old.

## It is still a cold start

It is tempting to say that a replica which resumes never stopped, and so spare the shard the bucket. To Raft that is true. But while a majority is
stopped, a copy of the disks can start and take over the ownership records, at once if the stop was clean and left a final record. The original
would then grant pins on layers that the copy has deleted. So `ColdStart` keeps its meaning: a replica that resumes while no majority runs raises the count in its term.
The price is a read and a write of the bucket before the first pin, and after a kill 30 s with no deletion. With one node dead, another restarted *and* the store down, the shard waits.

One that joins others must adopt their count (`resumesInItsOwnTerm` in the model). Otherwise A resumes cold, B sees a majority running, and B and C elect a leader without A.
And it needs a majority that has kept its memory, because the count is raised above their logs.

My first check of this in the model was too strict. It failed on a replica that the others had already vouched for when the second one stopped, and whose pass was still on its way.
That one is as good as running, and always was. My correction was too loose, as a review found: it excused any stopped replica for which an entry had merely been written.
The check now asks for both commits of the vouching, and the model still holds.

## A node that has run somewhere else

An operator copies a node's directory to another machine and runs it there under the same URL. That machine dies, and they go back to the first, which has not rebooted.
Its disk and its marks agree, and both are old. The gate was safe against this, so the marks must not give it up.

| Option | |
|---|---|
| A mark expires after a minute | Makes it unlikely, and leaves a node that was stopped for two minutes waiting for the dead one. |
| Refuse if a peer has a higher term | That is so after every handover, and need not be so after a muster. |
| **Peers remember under which set of marks a node has called** | Built. Each set has a random ID. One that returns after another is refused. |

The other run passed the gate, so it called every voter, or a majority of the others. What is left: the peers keep this on their own tmpfs, so it fails if each one that
knew has rebooted or is out of reach. The documents tell the operator to delete the old marks.

## A backup that has the tmpfs too

"No backup can bring back a mark" was wrong: `tar` or `rsync` of a whole machine takes `/run` and `/dev/shm` along unless it is told not to. A reviewer put back
both the disk and the marks, and the replica resumed without an acknowledged write. The peers notice nothing, because the marks have the same ID.

A write gives a file one value as its time of modification and its time of change. A tool that restores the first cannot set the second. So a mark whose two times differ
is ignored, which needs no clock and costs one call at the start. Recording the inode would miss a copy over the existing file. A copy that keeps no times is still not noticed.

## Evidence

The model holds in 80,280 states for three replicas and two restarts, and in 7.5 million for a change from four to three. Four variants each break it. `resume_test.go` stages
an old disk, a moved node and a replica below its floor on real files, and each has a planted bug. In the engine's other tests a restart stands for a reboot, so they still test the gate;
`TestStarts` and `TestFaultsUnderLoad` run both ways.

At first we overlooked that the tests on real processes had become easier: every restart of an intact disk resumed, so only damaged disks still reached the gate.
Now each of torture's faults reboots none, half or all of the nodes that it restarts, and every second fault of the audit is a reboot. In the end-to-end tests
`restart` and `startAll` are reboots, and the tests of ownership after a cold start run both ways.

[failure-detector.md](failure-detector.md#measured) has the timings.
