# A state of another name was paired with a newer disk

- **Bugs:** A7
- **Status:** fixed
- **Tests:** `TestAStateOfAnotherNameIsNotPairedWithANewerDisk`, `TestTheMemoryOfAFirecrackerIsNotPairedWithANewerDisk`, `TestACheckpointWithoutTheVMKeepsNoStateOfAnotherName` in `internal/agent`
- **Cost:** A volume with a snapshot's memory file and two or more other files, or with memory that a Firecracker has used, needs a VMM, `--no-vm` or `--as-is` for every checkpoint, and `--no-vm` is refused if it cannot tell which file is the state.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

A Firecracker snapshot was pushed with its state as `vmstate`. After the VM had run, a checkpoint that named no VMM was confirmed, with the old memory beside the new disk.

## What caused it

The agent recognised a saved VM only by the name `state`.

## How it was fixed

Any file beside a snapshot's memory may be a state, so the caller must say what to do. A volume with only one such file is spared, because it cannot have both a state and a disk.

The agent also notes that a Firecracker has opened a file of a volume. The caller must then say what to do whenever the memory file may have content, whether the state is in the volume or outside it, and also with `--memory ""`.

`--no-vm` can drop only the file called `state`. If there is none, and another file could be one, it is refused. A hidden file remembers that an earlier `--no-vm` has dropped the state, so that a VM with two disks can go on using it.

## Review

A second engineer only read the first fix. It did not apply to a volume that was created empty, or opened with `--memory ""`. Both have since been shown by a test, and fixed.

A third read the new refusals against the steps of the guide to Firecracker, and found none that they would stop.

## Limits

`--no-vm` takes a file called `state` for the volume's only one. The state of another VMM than QEMU or Firecracker, in a volume that was created empty or outside the volume, is the caller's to match, as with `--as-is`.
