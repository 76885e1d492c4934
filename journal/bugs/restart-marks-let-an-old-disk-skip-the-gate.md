# Restart marks let an old disk skip the start gate

- **Bugs:** E9, E18
- **Status:** fixed
- **Tests:** `TestAnOldDiskWaitsBesideADeadNode`, `TestTwoOldDisksThatAgreeWaitForTheThird`, `TestARestartBesideADeadNodeWaitsUntilAnEmptyNodeTakesItsPlace` in `internal/engine/raft`, `TestARestartBesideADeadNodeWaitsAndSaysWhatToDo` in `test`
- **Cost:** With one of three nodes dead, a restart of a second stops their shards until the dead one returns or an empty node takes its URL, and every restart changes its shards' leaders once more.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed
A replica started from an old disk beside a node that was down, and the shard served without an acknowledged commit that the third disk had. Nothing paused deletion.

## What caused it
A [restart mark](../restart-marks.md) on a tmpfs was taken as proof that only the process had restarted. But a mark agrees with an old disk if a plain `cp` brings both back,
or if a node returns to a machine that it had left. Only its peers could object, and they forgot at their next reboot.

## How it was fixed
The marks are gone, and every start passes the gate. The waiting replica says how to end the wait.
Keeping the peers' knowledge on disk, or having the marks name each other, still fails when two nodes return together, or when a machine is restored with its memory.

## Review
A second engineer added the cases that the tests lacked: peers that have restarted, peers with new disks, and two nodes that go back together. On the previous version, with the old machine's marks put back beside its disk, those three fail, and all four cases fail when a plain `cp` brings the marks back.
