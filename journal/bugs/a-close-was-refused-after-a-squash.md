# A close was refused after a squash of the volume's checkpoint

- **Status:** fixed
- **Found by:** A tester (a model).
- **Tests:** `TestAVolumeClosesIfTheSquashOfItsCheckpointExists` in `internal/agent`
- **Cost:** `Snapshot` has the field `replaced_by`. Confirming a deleted checkpoint takes up to three more calls.

## How it showed

`checkpoint`, `squash`, `close` ended with `unsaved_writes`. It works with cb26539d.

## Cause

A replaced snapshot looked like any deleted one.

## Fix

The retry of a publish names the copy, and a close or a reboot confirms that instead. The close is still refused if the copy has been replaced in its turn, the catalog has forgotten the original, or the host has no grant to look at the copy.

`TestAVolumeClosesAfterTwoSquashesOfItsCheckpoint` is expected to fail. Its fix needs a change of protocol. Only the retry of a snapshot's own publish says that a copy has the same files, and the host has not made the first copy, so it cannot learn of the second. A repeated deletion names a replacement too, but does not say that its files are the same, and would delete a copy that had been brought back.

## Review

A tester (a model) found that this fix could lose work. It took any replacement for a squash, though no node can compare the files. After `Replace` with a copy that had other files, a close succeeded and a reboot dropped the volume. The work was then only in the trash, for 30 minutes.

The tombstone now has a bit for `same_files`, and the retry names the copy only with that. cb26539d's `squash` does not send it, so a close after that is refused. The test is `TestAVolumeStaysIfACopyThatMayDifferHasReplacedItsCheckpoint` in `internal/agent`.

Refusing only while the original is in the trash was not built, since that would drop the volume just when it becomes the only copy.

A trashed copy, and one whose object `fsck` had found missing, kept the volume. A rescue that raced the drop lost nothing, nor did a new volume of the same name.
