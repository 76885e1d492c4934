# A restart dropped a damaged volume in silence, or refused to serve any

- **Bugs:** V6, K27, V20, V10
- **Status:** fixed
- **Tests:** `TestAVolumeWhoseRecordIsDeletedIsListedAsDamaged` in `volume`, `TestADamagedInodeStopsNoOtherVolume` in `volume`, `TestAPowerCutHidesNoChange` and `TestAVolumeWhoseDirectoryIsDamagedCanBeClosed` in `volume`
- **Cost:** The first change after each checkpoint waits for a flush of the volume's directory, which may fall into a VM's pause. A damaged volume keeps its holds until it is closed.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

With its record deleted, a volume's unsaved writes were removed without a word. With one damaged inode, no volume of the host was served.
After a power cut, a volume that had lost a synced write was dropped as if it had lost nothing.

## What caused it

Adoption took a missing record for a close, and every error of the system for a passing one. Nothing synced a generation's directory,
which is the only sign of unsaved writes.

## How it was fixed

A directory that is being made or removed has a mark in place of its record, and one with neither is damaged.
An error that is about one file breaks that file's volume. That is not recorded, and the volume keeps its holds, so the next start tries again.
The first change in each generation syncs the volume's directory.

## Review

A second engineer read adoption for a kill at each step of a create and a close, and found no loss.
Only `Sync` flushed the directory at first, so a power cut still hid writes that were never synced; now the first change does.
A volume whose directory or record had a damaged inode could not be closed, and so kept its name and its holds. Closing it now leaves the directory behind, and each later server lists that as damaged.

## Limits

A map file of no bytes counts as damage, since it cannot be told from one that was emptied. Only builds from before commit 0cba64d could leave one otherwise, and no upgrade from those is supported.
