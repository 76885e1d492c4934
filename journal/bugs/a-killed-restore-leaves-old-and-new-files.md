# A killed restore leaves old and new files

- **Bugs:** killed-restore-mixes
- **Status:** fixed
- **Tests:** `TestAKilledRestoreLeavesNoMixture` in `files`
- **Cost:** Wrong files, for a caller that uses the directory although the command did not succeed. No snapshot is harmed.
- **Found by:** An engineer who went through the limits in this journal.

## How it showed

Between two of its renames, a restore's directory has the new disk beside the old memory. A kill or a power cut then leaves it so, and promise 52 says that a restore which fails leaves the directory as it was.
The test looks at the directory after each step, and kills no process.

## What caused it

Each file has a rename of its own, and a process that is killed cannot [undo them](a-failed-restore-left-its-directory-half-new.md).

## Why it stayed open at first

No system call renames several files at once. Exchanging the whole directory does not work on a mount point, and would take the user's other files away from processes that are in it.
Moving all old files aside first would leave some missing instead, under the temporary names that the guide says may be deleted. Neither leaves the directory as it was, so neither was tried. The same command, run again, mends it.

## The fix

The second option is now built. It does not leave the directory as it was, but a missing file stops a VM from starting, and a mixture corrupts it in silence.
All old files are moved aside, the directory is synced, and then the new ones get their names. A single file is still replaced by one rename.
The old test demanded all the old files or all the new ones, which no order of renames can give. The new one allows missing files, and no mixture.
