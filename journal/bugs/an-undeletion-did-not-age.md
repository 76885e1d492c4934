# After an outage, an undeletion did not age

- **Status:** fixed
- **Tests:** `TestAnUndeletionAgesAfterAnEarlierOutage` in `test`, `TestAnUndeletionsAgeIsNeverTooLong` in `internal/tenancy/retention`
- **Cost:** 8 KiB of memory for each shard.
- **Found by:** A model that tested cb26539d.

## How it showed

All nodes had been down for 15 s. Later a deletion began 5 s after an undeletion, lost one reply, and was refused for good with `snapshot_undeleted`.

## What caused it

An SDK repeats such a deletion only if `undeleted_ago_ms` is longer than its call. That subtracted a wall-clock time from the horizon's time, which lags by all the time without a leader.

## How it was fixed

The age is the longest of three measures that are never too long: the arbiter's uptime since the undeletion, the earlier of the node's and the store's clocks, and the horizon.

Two other designs were not built. Storing the horizon's time at the undeletion is unsafe, because the horizon jumps when it catches up, and too long an age lets a repeat undo an undeletion. Reading the count before each deletion needs no clock, but adds a call to every deletion in three SDKs.

## What is left

The age can still be [too short under a new leader](a-new-leader-refused-a-deletion-after-an-undeletion.md). The refusal is safe, and a new deletion succeeds.
