# Damage that `recover` had seen was forgotten

- **Status:** fixed
- **Tests:** `TestARecoveryGivesTheLogANewBase` in `test`
- **Cost:** Each shard writes a base after a recovery.
- **Found by:** A model that tested the operator's runbooks.

## How it showed

`recover` named a missing segment, and then succeeded from one good disk. `status` was well, but a second loss of disks 45 s later could not be recovered.

## What caused it

The new leader went on with the same log, and would have read it back only within 10 minutes.

## How it was fixed

A base is due whenever a recovery lies between the newest one's group and the leader's. Both are stored, so a failover does not forget it. Reading the log back at once would need that base too, and only later.
