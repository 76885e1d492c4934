# Restoring a backup brought a retired master key back

- **Status:** fixed
- **Found by:** A tester (a model).
- **Tests:** `TestRestoringABackupBringsNoRetiredMasterKeyBack` in `test`, `TestASalvageNeedsTheKeyringUnderTheLastMasterKey` and `TestAStaleDiskMovesNoKeyringBackToARetiredMasterKey` in `internal/security/keyring`
- **Cost:** A salvage during a rotation, or of a backup from before one, takes one more step.

## How it showed

The tester took a backup, rotated the master key with no `keys add-root`, and restored the backup with `salvage --to --disk`. The retired key alone then opened the keyring, in both of two runs. With `add-root`, it did not.

## Cause

`PutBack` in `internal/security/keyring` returned early if the bucket lacked no root key.

## Options

A keyring under key A, and a file with A and B, can mean two things. The cluster has rotated to B since the backup. Or B has only been added, and may be in no other file.

| Option | What became of it |
|---|---|
| Always wrap by the file's last key | Rejected. In the second case every snapshot would depend on a file that the nodes and the safe copy may lack. `PutBack` already did that when it added root keys. |
| Wrap by both | The retired key still opens it. |
| Keep A, and warn | The hole stays under `--yes`. |
| Wrap by the last key if the bucket or a disk shows it in use, and otherwise refuse | Built first. It caused the bug below. |
| Refuse unless the last key wraps the bucket's keyring | **Chosen.** Only `keys rotate` changes the master key. |

The refusal names both ways out.

## The first fix trusted the order of the keys

A tester (a model) put the retired key last in the file, and gave one disk from before the rotation. The salvage moved a live keyring back to that key, and nodes that had only the present key refused to start.
With the keys' names swapped, these are the keyrings of a backup that is restored rightly, so no rule can tell the two apart. Refusing only when the disks disagree would miss a salvage whose disks are all stale. Counting rotations is a new format.
So a salvage now never moves the keyring.

## Limits

- A file that has only the backup's key is accepted, since the later key may be lost. If a disk shows another key, the salvage says so.
- A bucket that is rolled back under running nodes keeps its older master key, as does one that is only given to `recover`. Once that key has left the file, the nodes report it or refuse to start.
