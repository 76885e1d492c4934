# A purge that is held up undoes an undeletion

- **Bugs:** held-up-purge
- **Status:** fixed in 0.4; see the last section
- **Tests:** `TestAPurgeWithASlowFirstTryUndoesNoUndeletion`, `TestAnRmUndoesNoUndeletionOfItsFirstMoments` and `TestAHeldUpCommandUndoesNoUndeletionOfASandbox` in `test`,
  `TestAPurgeThatWasHeldUpUndoesNoUndeletion` and `TestAPurgeFollowsItsClientsOwnUndeletionAtOnce` in `test/sdk`, `TestAnUndeletionsAgeIncludesTheWaitForItsRead` in `internal/tenancy/retention`.
  `TestABrieflyHeldUpRmUndoesNoUndeletionOfASandboxWithNoCheckpoint` shows what is left.
- **Cost:** A deletion that begins within a reply's time of another client's undeletion can get `snapshot_undeleted`. The command line makes two more reads to delete a sandbox that has checkpoints.
- **Found by:** A model, by reading.

## How it showed

An SDK purged a snapshot from the trash. While its first try was on the way, somebody undeleted the snapshot. The try was refused, and the SDK read the new count and destroyed the snapshot. All three did so.
So did [`rm --now`](a-delayed-rm-undid-an-undeletion.md) within its first second. `rm --now` and `sandbox delete --now` destroyed an undeleted sandbox after any delay.

## The cause

The SDKs looked at the undeletion's age only after a retry. `rm` had its own copy of the rule, with a second's allowance. Nothing looked at a sandbox's age.

## The fix

There is one rule, with no allowance: a count that was read during a deletion is used only if the undeletion is older than the deletion. In Go that is `SnapshotToDelete`, which the command line calls too.

A sandbox has no field for its undeletion. But `undeleted_unix_ms` of its checkpoints already covered it, and now `undeleted_ago_ms` does as well. The command line asks the oldest checkpoint, since the head may be from after the undeletion.
The SDKs' calls for sandboxes take the generation from their caller, and needed nothing.

Three things keep the rule from refusing a deletion that merely follows an undeletion:

- A client remembers the counts that its own last 4,096 undeletions returned, at most, and sends those first.
- It reads the age up to five times, since a slow reply can only make the undeletion seem later.
- The node adds the time that its reply has waited for the commit.

A loop undeleted on the bare API and at once deleted with the Go SDK, on three cores. These are its refusals:

| Nodes | Other writers | Without the wait for the commit | With it |
|--:|--:|--:|--:|
| 1 | 0 | 1 of 100 | 0 of 300 |
| 1 | 8 | 23 of 100 | 0 of 300 |
| 3 | 0 | 0 of 100 | 1 of 300 |
| 3 | 8 | 3 of 100 | 0 of 300 |

`tidemark undelete` followed by `tidemark rm` was never refused, in 160 tries.

## What is left

If a sandbox had no checkpoint when it came back, every call shows it alike whether that was before the command or during it. It may be all that keeps the layers from which it began.
So `--now` refuses such a sandbox if one of the command's reads took over a second. A shorter delay still undoes the undeletion, and so does any delay without `--now` or during which the sandbox gets its first checkpoint.
With no allowance at all, such a sandbox could never be purged.

Refusing a token that is older than the undeletion would need no new field. But it would refuse a caller with a slow clock and the right generation, and pass one with a fast clock.
The fix is an age in `Sandbox`, which is a change of protocol.

## In 0.4

Ages are gone. A sandbox counts its undeletions too, and the user gives the count. See [late requests](../late-requests.md).
