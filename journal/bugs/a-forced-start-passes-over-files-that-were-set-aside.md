# A forced start passed over files that were set aside

- **Bugs:** aside-not-forced
- **Status:** fixed
- **Tests:** `TestAForcedStartCanBeginFromFilesThatWereSetAside`, `TestFilesCanBeBroughtBackOnANodeThatWasGivenAnotherReplica`, `TestFilesThatWereBroughtBackGoOnceTheShardHasALeader`, `TestFilesThatAreSetAsideDisplaceNoneWhileTheShardHasNoLeader` in `internal/engine/raft`
- **Cost:** Nodes have one more call among themselves. `force-start` is refused until an operator has renamed or moved such files, and while a node that is up does not answer that call.
- **Found by:** The tester of the fix for a forced start that passed over a learner's log.

## How it showed

A voter is replaced while it is down. Its node then runs without its volume and is given another replica, or returns on an earlier version, so its old files are set aside.
All the present voters are lost, and another disk returns with an older log. `force-start` takes that one, and a snapshot that only the files set aside have is `not_found`.

## What caused it

A node reported only the log of its present replica.

## How it was fixed

The plan and the survivor both ask every node in reach for the ends of the logs that it keeps beside its replica, under whatever name. If one is later than the survivor's, the start is refused.
The error names the directory, and what to rename it to. Such files may also be damaged, or of a second history, so they are not chosen without an operator.

The new name has an ID that the shard has not used. So the files count as a removed replica, from which a start could be forced already, and the gate needs no new rule.
Such a replica now stays until the shard has a leader, even if its node has been given another, or its files were given up.

A node also used to delete `aside` when it set a second replica aside. While the shard has no leader, it now keeps the first as `given-up-…`.

`TestFilesThatWereSetAsideOutliveAForcedStart` now starts their node after the forced start, which would otherwise be refused.

## Review of the changed tests

Somebody who did not write the fix has read them.

- `TestFilesThatWereSetAsideOutliveAForcedStart` had to change, but **it no longer covered a node that runs during the forced start.** That can still happen if its files are no later than the survivor's.
  `TestFilesThatWereSetAsideOutliveAForcedStartThatTheirNodeSees` now covers it.
- `TestAForcedStartCanBeginFromFilesThatWereSetAside`, which was expected to fail, is as strict. It demands the same value, fails at once if the start is forced from the older log, and does only what the refusal says.
- Two of the new tests failed now and then. Their helper gave two orders in a map's random order, and one is rightly refused until the other is given. They now come in the order that works.
  Another reader found that as strict: `MayLeave` must refuse to leave a shard with too few nodes, and the two orders, the faults and the checks are the same.

The procedure also kept the snapshot on real processes, with `kill -9` as the stop, and with the older log on a node of the previous version.

## Limits

A node that is down or runs an earlier version is not asked. So the refusal says to wait for the restarted node, which it [did not at first](a-refused-forced-start-was-repeated-too-soon.md). Files whose log cannot be read are named in the plan, and do not stop the start.
