# Deletion did not wait for a host that a salvage had lost

- **Status:** fixed
- **Tests:** `TestDeletionWaitsForTheHostsThatASalvageMayHaveLost` and `TestDeletionWaitsForALostHostThatStaysAway` in `test`, `TestOnlyTheStubsOfEndedTicketsAreDeleted` in `internal/shard`
- **Cost:** `gc resume --restored` succeeds no sooner than 45 s after shard 0's leader began to serve. Its default timeout is 90 s. Each ticket costs one more PUT, and shard 0 makes a listing every ten minutes.
- **Found by:** A model that tested cb26539d.

## How it showed

The end of shard 0's log was lost, and with it the newest host's ticket. That host was cut off for 8 s more. `gc resume --restored` did not wait for it, and its open volume lost its layer.

## What caused it

The roll call ended once every known ticket had answered. A salvage cannot always tell that tickets are missing, since a head that was rolled back looks whole.

## How it was fixed

After a salvage, shard 0 keeps the roll call open for `hosts.wait_after_salvage`, for every shard. The default covers an agent's 30 s between heartbeats, and its new ticket. A new leader begins the wait again, and `--abandon-volumes` skips it.
It is not derived from `suspect_after`, which may be seconds or hours while agents keep their own pace.

That wait alone missed a host that stayed away for longer, since no row named it. So `TakeTicket` now stores a stub in the bucket before it answers, with the ticket's row and its holder's.
A salvage restores the stubs that are later than shard 0's newest rows, by its counter. The roll call then waits for those hosts, which can be listed and fenced. An older stub with no row is of a ticket that has ended.

A sweep deletes such stubs. Deleting one in `ReturnTicket` would miss the fenced holders, and would make that call depend on DELETE.

## What is left

If the stubs are rolled back with the log, and the disks are lost too, nothing that survives knows of the host. The guarantees exclude that. Such a host gets the 45 s, and so does one whose ticket an earlier version has issued.
