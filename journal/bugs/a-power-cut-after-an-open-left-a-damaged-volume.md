# A power cut soon after an open left a nameless, damaged volume

- **Status:** fixed
- **Found by:** A tester (a model).
- **Tests:** `TestAPowerCutSoonAfterAnOpenLeavesNoDamagedVolume` in `internal/agent/volume`
- **Cost:** An open syncs one small file. That was not measured.

## How it showed

The power was cut eight seconds after an open. The volume, which had no writes, came back as `damaged-ID`, and needed `--discard`.

## Cause

The first record was not synced, and ext4 commits a new name long before the file's bytes.

## Fix

The record's text is synced before it gets its name, like every later one.

| Option, not built | Why it lost |
|---|---|
| Drop a volume that has an empty record and no changes | Damage can leave the same of a volume whose holds are all that keeps its work. |
