# A deleted state directory leaves its ticket

- **Status:** open
- **Found by:** A model that read [the journal of tickets](../tickets.md#what-is-left).
- **Tests:** `TestDeletionDoesNotWaitForTheTicketOfADeletedStateDirectory` in `internal/agent`, marked as expected to fail

## How it showed

An agent was killed, its state directory was deleted, and it was started again. All nodes were then killed and started. The shard deleted no older layer, and `status` named that host, whose agent was running. A fence ended the wait.

Within one boot, the new agent has **the same holder** as the old one. The README had said to fence "its old holder", which would have ended the holds of running VMs. It now says to stop those first.

## Cause

A ticket belongs to a journal of holds, which was in that directory. Only that journal answers for the ticket, or hands it back.

## Why it is open

No fix was built.

| Option | Why not |
|---|---|
| A new ticket ends an earlier one of the same holder and path | The directory may only be moved or unmounted, and two containers can have one path. Its receipts are then the only record of holds that a recovery has lost, and deletion would take layers from under a VM. |
| The new agent answers for the old ticket | It lacks those receipts, so its answer would be a guess. |
| A ticket expires | Silence does not show that no VM runs. |

The missing fact is that nothing runs on the old journal's holds, and a fence is how an operator states that. Stating it for one ticket alone would need a new call.
