# A snapshot without the VM keeps its memory

- **Bugs:** no-vm-memory
- **Status:** fixed
- **Tests:** `TestACheckpointWithoutTheVMHasNoneOfItsMemory` in `internal/agent`
- **Cost:** Less than a loss or a wrong answer: whoever may read the snapshot can read the VM's last saved memory.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed

A volume with a saved VM was checkpointed with `--no-vm`. The snapshot's `memory` had all of that VM's pages, and so its secrets.

## What caused it

`--no-vm` drops only the state. The memory file must stay, since it gives the next VM its size.

No document promises otherwise. The guides have always said that it "saves the disks and drops `state`", and tests in `internal/agent` demand the memory's bytes in such a snapshot.
But the flag's own help says "leave the VM out", so a user may well expect it.

## What is left

Zeroing the memory in the checkpoint was built, and passes the test. But a volume goes on from its checkpoint, so its own `memory.diff` became zeros too, even when the checkpoint failed. `TestAFailedCheckpointWithoutTheVMKeepsItsState` showed that loss. The state avoids it by being copied first, which would take the whole memory's size on the host's disk.

The pages would also stay in the chain's earlier layers, which a reader of the snapshot can fetch. A fix needs a snapshot with a chain of its own, on which the volume does not go on. Until then, restore only the disks, and push them.

## Review

A second engineer looked for a simple fix, and built none. Zeros in the snapshot's top layer would hide nothing from a reader of its layers. A new chain without the memory would upload every disk again, and moving the volume onto it would change the memory under a later checkpoint that is already frozen, which would then be wrong.

## The fix

The snapshot's layer lies on the longest prefix of the chain that never had memory, and has the disks' other data again. What the volume does next was the hard part. These were weighed, and only the last was built:

| The volume | What is wrong with it |
|---|---|
| Does not go on from that snapshot | Its overlay is never freed, every such checkpoint uploads everything again, and a close finds unsaved writes. |
| Goes on from it, and its memory becomes zeros | A later diff that is already frozen, or that a user writes by hand, lands on zeros. That is a corrupt VM. |
| **Goes on from it, and reads that one file from the chain before** | It holds that chain until its next checkpoint with memory, which uploads all of the memory, or until it is closed. |

Memory that is only in the overlay is written again after the freeze, as the state is, and still counts as unsaved. See `volume/omit.go`.
