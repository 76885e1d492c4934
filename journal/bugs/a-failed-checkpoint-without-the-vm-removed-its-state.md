# A failed checkpoint without the VM had removed its state

- **Bugs:** A13
- **Status:** fixed
- **Tests:** `TestKeepingTheStateUndoesNoWrite`, `TestAFailedCheckpointWithoutTheVMKeepsItsState` in `internal/agent`
- **Cost:** `--no-vm` reads and copies `state` first, and refuses one of more than 256 MiB.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

A checkpoint with `--no-vm` failed because the store was away. The file `state` was gone from the volume all the same.

## What caused it

Removing a file from a checkpoint removes it from the volume too, and that was done before the publish.

## How it was fixed

The agent first writes the file again, after the freeze, so the volume keeps it whatever fails. Once the snapshot is durable it removes the file, unless it has changed meanwhile.

## Review

A second engineer wrote to `state` while such checkpoints failed. Writing the file again undid some of those writes, which was a new bug. Other changes to the file now wait for the copy.

## A read beside the copy

`TestKeepingTheStateUndoesNoWrite` later failed once on a busy machine, with wrong bytes. Reads did not wait for the copy, as writes do. A read that had found its bytes in the generation that was then frozen
could reach them after the checkpoint had removed the file from it. By reading, nothing stored was wrong. With a pause of up to 20 ms planted at that point, the test failed in 6 runs of 6.

The copy now waits for the reads of `state` that have begun, and the test passed 6 of 6 with the same pause. Other files' reads take no lock.
`Overlay.Move` takes bytes out of a frozen generation too, but already waits for earlier reads.
