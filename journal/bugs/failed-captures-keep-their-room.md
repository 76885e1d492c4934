# Failed captures kept their room

- **Status:** fixed
- **Found by:** A tester (a model) of the state disk's budget.
- **Tests:** `TestTwoVMsWhoseCapturesHaveFailedAreSavedInTurn`, `TestVMsThatOutgrowTheStateDiskAreSavedAtOnce`, `TestAVMIsSavedAfterItsCaptureHasFilledTheDiskInAnOutage`
  and `TestDisksAreSavedWithoutAVMWhoseCaptureHasFilledTheDisk` in `internal/agent`
- **Cost:** On a full disk, `--no-vm` first waits for the volume's earlier checkpoints.

## How it showed

Two VMs of 8 MiB shared a disk of 12 MiB. One capture failed after 6 MiB, and the other then failed too. Each would have fitted alone, but no repeat worked. Nor did `--no-vm`.

## Cause

What a failed capture has written stays in its overlay. Only a checkpoint frees it, and every kind of checkpoint needed more room first.

## Fix

A failed capture still keeps its room, as any unsaved write does, but its volume can now be saved within that room. A capture [offloads it](a-capture-needs-room-for-all-changed-memory.md).
`--no-vm` has to keep the memory for the VM's next diff, and copied it to the next generation. If no copy fits, it now frees each piece as soon as it has copied it.

| Option, not built | Why not |
|---|---|
| Punch out what a failed full capture wrote | A diff that the owner then saves by hand would lie on zeros, and be wrong. |
| Run captures in turn when room is short | One stuck VMM would hold up the others, and this case has no captures at once. |
| Give a capture a generation of its own, and drop that if it fails | Each tracker must then forget those pages, and a VM larger than the room is still not saved. |
| Offload for `--no-vm` too | Its caller has asked for the VM's secrets to be in no layer. |
