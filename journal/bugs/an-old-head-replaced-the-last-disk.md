# A head that was rolled back replaces the last good disk

- **Bugs:** old-head-replaces-disk
- **Status:** fixed
- **Tests:** `TestAnOldHeadDoesNotReplaceTheLastDisk` in `test`
- **Cost:** None.
- **Found by:** A model that had written none of the code, and tried to break recoveries on real processes.

## How it showed

An earlier copy of the head was put back, two nodes were dead, and the third had restarted. `recover` loaded that head, and deleted the only replica that had the later snapshots and names.

## What caused it

The guard compared the head with how far the replicas had shipped. They keep that only in memory.

## How it was fixed

Before it loads, a node looks in its own log and rows for the confirmation of a later record than the head's. If it finds one, it refuses.

## What is left

Only the nodes that load look, and those are the previous voters where possible. A record is confirmed about once a second, so a rollback by less than that is not seen.
