# A refused buffer failed a QEMU's capture

- **Status:** fixed
- **Found by:** A tester (a model).
- **Tests:** `TestAQEMUWhoseBufferIsRefusedIsSavedWithoutOne` in `internal/agent/vmm`
- **Cost:** None for a capture that worked before. One that failed now keeps its VM paused while its pages are added.

## How it showed

On a state disk of 1 GiB, whose floor is 8 MiB, a nearly idle QEMU was saved with 8.6 or 11 MiB free. With 9 to 10 MiB every try got `ENOSPC`, in 3 of 3 sweeps.

## Cause

An untracked capture asks for a buffer if the available room would hold two copies of its pages. That figure includes the floor, which a buffer may not take. The refusal then failed the capture, although it needs no buffer.

## Fix

A buffer that gets `ENOSPC` means a capture without one, as on a disk with less room. A tracked capture whose buffer is refused already falls back on this one.
Subtracting the floor from the estimate would not have been enough, because others can take the room after the look.

## Limits

A buffer that just fits can still leave too little for the second copy. The capture then moves memory to the store, or fails as any does at the floor.
