# A state of another name was paired with a newer disk

- **Bugs:** A7
- **Status:** fixed
- **Tests:** `TestAStateOfAnotherNameIsNotPairedWithANewerDisk` in `internal/agent`
- **Cost:** A volume with a snapshot's memory file and two or more other files needs a VMM, `--no-vm` or `--as-is` for every checkpoint.

## How it showed

A Firecracker snapshot was pushed with its state as `vmstate`. After the VM had run, a checkpoint that named no VMM was confirmed, with the old memory beside the new disk.

## What caused it

The agent recognised a saved VM only by the name `state`.

## How it was fixed

Any file beside a snapshot's memory may be a state, so the caller must say what to do. A volume with only one such file is spared, because it cannot have both a state and a disk.

## What is left

The agent cannot know of a state that is kept outside the volume. `--no-vm` drops only the file called `state`.

## Review

A second engineer only read this fix. It does not apply to a volume that was created empty, or opened with `--memory ""`, where a state of another name is still taken for an ordinary file.
