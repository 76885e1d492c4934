# Nobody notices a damaged log until a recovery needs it

- **Bugs:** unwatched-log
- **Status:** fixed
- **Tests:** `TestFsckFindsThatALogCannotBeLoaded` in `test`, `TestExactlyTheDamageThatWouldStopARecoveryIsFoundAndMended` in `internal/shipper`
- **Cost:** Each object of the log is read once more, and all that a recovery needs at least twice a day.
- **Found by:** A model that had written none of the code, and tried to break recoveries on real processes.

## How it showed

A segment was overwritten under a running cluster. `status` said that all was well, and `fsck` and `doctor` passed. The disks were then destroyed, and `salvage` kept none of that shard's 36 layers.

## What caused it

Nothing read a base or a segment after it had been uploaded.

## How it was fixed

Each leader walks the newest base and the later segments, one object in a step, and checks each as the loader does. A pass every 10 minutes reads what is new.
All is read again after as many passes as there are objects, or 12 hours if that is sooner. `fsck` reads all at once. These intervals were chosen, not measured.

A refused object is read again, and then the head is read from the bucket. Only if that has the same newest base is it damage. It brings an alarm, a new base and `log_damaged`, and pauses nothing.

| Option | Why not |
|---|---|
| Call the loader and apply nothing | It starts goroutines, is one unbounded step, and reads everything each time. |
| Confirm against a head with the same bytes | A running shard writes one each second, so nothing would ever be confirmed. |
| Confirm against the leader's own last head | A deposed leader would take its successor's trimming for damage. |
| Ask for a base as a backup does, and end the report at the next base | A base that was under way can precede the damaged segment. |

## What is left

- Damage stays unnoticed until its object's next read. An epoch that lasts under 10 minutes reads nothing, and a new leader must find its predecessor's damage again.
- Entries are not replayed, and older bases, which only `salvage` uses, are not read.
- An object for which the store gives only errors is not damage. `fsck` fails on it, but the leader only logs a warning.
- The simulation does not run this task.
