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
