# Pebble hung or panicked on a failed write

- **Bugs:** E15, E20
- **Status:** fixed
- **Tests:** `TestAFullDiskDuringAScanStopsNoReplicaForGood`, `TestAFailedSyncOfADirectoryEndsNoProcess` in `internal/engine/raft`, `TestAFailedReplicaThatCannotBeStoppedEndsTheEngine` in `internal/engine/raft`
- **Cost:** A node ends, to be started again, if a failed replica has not stopped after a minute.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed
- One write to the manifest that found the disk full during a scan stopped the replica until its process was killed.
- A failed sync of a directory, while a replica opened its rows, ended the process.

## What caused it
Pebble reports a failure of its manifest by `Fatalf`, while it holds its main lock. We halted it there, so the scan could not end, and the supervisor waited for the scan.
A failed sync of a directory makes it panic, in a goroutine that the breaker does not cover. And an `Open` that fails late frees caches that a compaction may be using.

## How it was fixed
Pebble no longer sees a failure to write anything but a table. The file system that it is given halts the goroutine instead, at a point where a running database does not hold that lock.

Pebble also calls `Fatalf` under that lock when one of its own invariants is broken, and only a new process helps then. So a node now ends with an error if a failed replica's workers have not returned after a minute,
and its service manager starts it again. The test plays such a worker; it does not break Pebble.

## Review
A second engineer read the change and ran its tests, also with the race detector, and found no fault. No other faults were staged.
