# A reboot was known by the words of a fence

- **Bugs:** reboot-by-reason
- **Status:** fixed
- **Tests:** `TestAFenceIsNoRebootForItsReason`, `TestAFenceOfAnUnknownKindDisplacesNothing` and `TestARecalledFenceDisplacesNothing` in `internal/tenancy/retention`
- **Cost:** One field in `FenceHost` and a flag in a holder's row; after a fence that a recovery has recalled, or a node of the previous version has recorded, a dead host's last checkpoints stay until the sandbox is next opened.
- **Found by:** the reviewer of the fix for a stale host that displaced an open volume

## How it showed

An operator fenced a dead host because "the machine has rebooted in a loop", and its checkpoint stayed beside its successor's. The other way round, a shard that learned of a reboot's fence
from a recovery, or from a node of the previous version, took it for an operator's. A stale host then displaced the rebooted host's last checkpoint.

## What caused it

A fence was a reboot if its reason began with four common words. Every fence of which a shard knew nothing was of the kind that lets checkpoints be deleted.

## How it was fixed

The agent sets `rebooted` in its request. Agents of earlier versions cannot, so their whole sentence counts too, up to the ID of the new holder. It has been the same in every version. Somebody who copies it only keeps more.

Shard 0 decides once whether a fence *disowns* its holder, records that, and delivers it with the fence. A shard that is not told so counts the holder's volumes as closed, which keeps more.
