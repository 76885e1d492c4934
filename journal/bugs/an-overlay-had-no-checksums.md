# A disk that lost writes with no error and no reboot was trusted

- **Bugs:** V7, V13
- **Status:** fixed
- **Tests:** `TestNoDamageGivesWrongBytes` in `volume/overlay`, `TestAKillIsNeverTakenForDamage` in `volume/overlay`, `TestAFileSystemThatCrashedIsNotTrusted` in `volume`, `TestADiskThatWentBackIsNotTrusted` in `volume`, `TestUnsavedWritesOutliveAnUpgrade` in `internal/agent`, `TestANoteThatIsDeletedIsNoDamage` in `volume`, `TestWritesThatHaveNoChecksumsAreReportedAfterARestart` in `volume`, `TestOnlyAbandonedNotesAreRemoved` in `volume/witness`, `TestALostWriteIsNeverServedOrSaved` in `volume`
- **Cost:** A CRC and one to five calls on a tmpfs for each read or write of an overlay, and 2 MiB of that tmpfs for each GiB of unsaved writes; on overlayfs, a flush for each read or sync of writes that have no checksums.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

The state directory's file system stopped, and was mounted again. Or a map was cut short, or an older copy was put over the directory.
Each time a checkpoint with wrong bytes was confirmed.

## What caused it

Bytes from the store are always verified, and those of an overlay never were. Only a new boot ID counted as a crash.
Each review added a check for one more kind of damage.

## How it was fixed

An overlay is valid for one boot, and so is a tmpfs. Package `volume/witness` keeps there the list of volumes, a copy of each record and inventory,
and for each delta a checksum of its map and of each written block. A restart compares them, and every read is checked.

- Each note has two values while its change is under way, so a kill or a failed write needs no recovery, and no block is ever summed again on trust.
- A write or a truncation inside a block checks that block first, or its new sum would vouch for the damage.
- A reader that finds a mismatch takes the delta's lock and reads again, since it may have met a change.
- Where there is no note, the disk is trusted. That one rule covers an upgrade, a moved directory and a full tmpfs.
- The state directory names its witness in a link that the previous version removes, so a downgrade leaves no false damage.

The mount's ID would also show a crashed file system. But it differs in each mount namespace, so restarting a container would lose all unsaved writes.

Writes that have no checksums are checked by asking the kernel for a failed writeback. Overlayfs does not pass that on to `sync_file_range`, so zeros were read and saved there. For such writes on overlayfs, the volume now asks with `fdatasync`.

## Limits

The checksums need a tmpfs that outlives the agent. Without one, a disk that goes back with no error looks exactly like a directory that was moved or upgraded, which must stay usable.
The agent reports all such writes as `agent_writes_unchecked`, until a checkpoint has them.

## Review

A second engineer read each change of an overlay for kills, failed writes and concurrent readers, ran the mutant `markBeforeData`, and found no fault in the checksums.
Three things around them did not hold, and are fixed: a healthy volume was called damaged if a cleaner had deleted its notes alone, a restart ended the report of unchecked writes,
and the witness of a deleted state directory stayed until the next boot. An abandoned witness is kept for a day, since its disk may only be unmounted.

The flush on overlayfs was only read by another engineer, who found no fault.
