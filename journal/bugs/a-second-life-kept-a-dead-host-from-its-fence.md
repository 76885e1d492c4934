# A second life kept a dead host from its fence

- **Status:** fixed
- **Tests:** `TestAnotherLifeOfTheSameBootDoesNotShieldADeadMachine` in `internal/hosts`
- **Cost:** None.
- **Found by:** A model that tested cb26539d.

## How it showed

A host was fenced and came back, so its agent registered as `BOOT.2`. A command then registered as `BOOT`. When the host died, the fence agent was never run.

## What caused it

The whole boot IDs were compared, so the command passed for a later boot. `fenceBoot` would also have left its holds.

## How it was fixed

Both compare `ids.BootOf`. It cuts only after a UUID, since another program's `boot.1` and `boot.2` may be two boots. A separate field would not have covered the holders that are already stored.
