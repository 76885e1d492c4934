# A test waited for other processes to unmount its disk

- **Bugs:** test-unmount-hangs
- **Status:** fixed
- **Tests:** `TestFailedSyncsDestroyNoGoodCopy` and `TestFailingSyncsUnderLoadLoseNothing` in `internal/engine/raft`
- **Cost:** None. The product is unchanged.
- **Found by:** A developer who ran the engine's tests beside other tests.

## How it showed

Both tests had made all their checks, and then hung while they cleaned up.

## What caused it

Their failing disk is a FUSE mount, and the library's `Unmount` waits until the kernel ends the connection. A mount namespace that any process makes meanwhile has a copy of the mount, and keeps the connection.
The agent's tests make such namespaces.

## How it was fixed

The cleanup detaches the mount, and does not wait. The local store's test of failed syncs had the same cleanup. No check, limit or workload has changed.

With `unshare -m sleep 200` started once the disk was mounted, the first test hung in `Unmount` before the change, and passes after it.

Somebody who did not write the change has read it, and found both tests as strict. Only the order of two ways to unmount has changed, after the last check, and the result of neither was ever checked.
