# A squash's reserve waited only for the copy's replicas

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAReserveWaitsForTheReplicasOfTheOriginalTheCopyAndTheNames` in `internal/backup`, `TestAReserveNamesTheCopyOnceTheTombstoneHasGone` in `internal/recoverer`
- **Cost:** No reserve ends while a replica of its own shard or of shard 0 is down or behind. Each review of a page of reserves makes two more calls.
- **Found by:** The tester of [the fix that moves a name on to a copy](a-recovery-removed-a-name-whose-files-a-copy-had.md).

## How it showed

On five nodes, a replica of shard 0 is down. A named snapshot on that shard is squashed, and the copy lands on a shard that does not lag. Shard 0 is then forced to start from the replica that was down.
The name was gone after the recovery. The copy was intact but had no name, so `prune --keep-last 1` deleted it.

## What caused it

The original's layers were deleted as soon as every replica had the copy. The forced start brought back the original without its objects, and with the name still on it. The tombstone that names the copy was among the lost commits.

## How it was fixed

A reserve also waits for the replicas of its own shard and of shard 0, which has the names. A forced start therefore finds either the original with its layers, or the reserve, which names the copy for longer than the tombstone does.
The tests and the tester's script failed without the fix, and pass with it.
