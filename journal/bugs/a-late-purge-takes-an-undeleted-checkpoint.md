# A late purge of a sandbox takes an undeleted checkpoint

- **Bugs:** late-purge-takes-an-undeleted-checkpoint
- **Status:** fixed in 0.4; see the last section
- **Found by:** A model that tested the real programs.
- **Tests:** `TestAHeldUpPurgeOfASandboxUndoesNoUndeletionOfItsCheckpoint` in `test` shows it.

## How it showed

A checkpoint of a live sandbox was in the trash for a week. A purge of the sandbox was decided, and held up. Somebody undeleted the checkpoint, and the purge then destroyed it.
Had the purge come in time, the checkpoint would have come back as a plain snapshot. A late page of `DeleteNamespace` does the same. Without a purge, the checkpoint goes when the sandbox's stay in the trash ends.

## Cause

A sandbox's deletion states its generation and sequence, and a checkpoint's undeletion changes neither. So the request is the same as one that was decided after the undeletion, which must delete the checkpoint.

## What was tried

| Option | Verdict |
|---|---|
| [The undeletion raises an idle sandbox's generation](../../lab/alternatives/undeletion-raises-the-generation.patch) | Built, and it passes the test. But a program that reads the sandbox, undeletes a checkpoint and rolls back to it then gets `sandbox_taken`, as `TestASandboxIsRolledBackToACheckpointThatWasUndeletedSinceItWasRead` shows. That is the usual reason to undelete one. It also cannot cover a sandbox with a writer. |
| Refuse if the undeletion is later than the token's date | Not built. It compares a client's clock with a node's: a slow one is refused wrongly, and a fast one is not stopped. |
| Let such a checkpoint outlive the sandbox | Not built. With a slow clock, a purge would silently keep data for ever. |

## What a fix needs

The sandbox's row must count its checkpoints' undeletions, and `DeleteSandbox` must state that count. That changes a format and the protocol.

## In 0.4

A checkpoint's undeletion raises its sandbox's count, which a deletion must state. See [late requests](../late-requests.md).
