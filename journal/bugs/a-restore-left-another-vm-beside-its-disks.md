# A restore left another VM beside its disks

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestFiles` in `test`, in its case `AnotherVMIsInTheDirectory`
- **Cost:** Restoring a whole snapshot that has no `state` is refused if the directory has one, and either of them has `memory`.
- **Found by:** A tester of the clients suspected it, and another reproduced it.

## How it showed

A snapshot that was taken with `--no-vm` was restored into a directory that an earlier restore had filled. The old `state` stayed beside the newer disk, and looked like a VM to resume. Resuming it would have corrupted that disk.

## What caused it

A restore replaces the snapshot's files, and leaves all others.

## How it was fixed

It refuses, and says which file to remove. Deleting that file would be wrong, because it may be the only copy of that VM. A caller who names the files still gets just those. The test failed without the fix.

## Review

A tester found that a directory with only `state` passed, although the snapshot then brought `memory`. That is refused too.
