# A checkpoint just after a restore was refused

- **Bugs:** checkpoint-before-registering
- **Status:** fixed
- **Tests:** `TestACheckpointJustAfterARestoreIsNotRefused`, `TestACheckpointThatARestoreInterruptsIsNotRefused`, `TestNoCallJustAfterARestoreIsRefused`, `TestASnapshotThatARestoreHasLostIsNotFound`, `TestAFencedHostSavesNothingJustAfterARestore`, `TestACheckpointJustAfterAForcedStartIsNotRefused` in `internal/agent`, `TestASecondRestoreWhileRegisteringEndsNoLife` in `internal/agent/life`, `TestARestoreJustAfterAPublishLosesNoWrite` in `volume`
- **Cost:** An agent passes on the catalog's `not_found` only after a second try and two heartbeats, unless it says that a snapshot does not exist.
- **Found by:** The promise check.

## How it showed

In the promise check's configuration `pgdisasters`, with seed 39, an agent was frozen while the restored cluster started. When it woke, three checkpoints of one volume got `not_found`, and were told to call `RegisterHost`.
The agent registered again by itself 1.5 s later, and the next checkpoint succeeded. But `not_found` also means that the volume is not open, so a caller could not tell that it should try again.

Opens, forks, and creates and extensions with a grant were refused in the same way, and so was a checkpoint that was under way during the restore. A grant that was refused like this was used up.

## What caused it

A restore ends every holder. Only the agent's next heartbeat noticed that, and until then its calls passed the catalog's refusal on.
The catalog also recorded that refusal under the request's token. A grant has only one token, so under the new holder it got `token_mismatch`.

## How it was fixed

Each call that makes a hold or publishes goes through `outlastRecovery`, in `volume/holds.go`. After `not_found` it has the agent send a heartbeat at once, which registers again if need be, and repeats the call.
A checkpoint is repeated from what it has frozen, so its VM is not paused twice. A fenced holder and another repository end the agent's life as before, and the call then gets that refusal.

The catalog no longer records the refusal of an unknown holder. It needs no record, because such a holder can never become known.

An agent also took itself for fenced if a second restore came between its registering and its heartbeat. It now registers once more. And a checkpoint whose hold and holder a restore took just after it was published relied on the `not_found` of its next pin to keep its writes.
Under the new holder that pin can get `not_granted`, so the checkpoint now goes by the answer about the hold. Both were found by reading, and the review added their tests.

The first five tests were seen to fail without the fix, and the cases with a grant also failed without the change to the catalog.

## Review

A second engineer wrote the last three tests, and a third saw each fail without its part of the fix. They showed four more bugs:

- [A checkpoint was confirmed although a restore had lost it](a-checkpoint-was-confirmed-although-a-restore-had-lost-it.md).
- [A volume took no more checkpoints after a restore had lost its draft](a-volume-took-no-checkpoint-after-a-restore-had-lost-its-draft.md).
- [A second restore gave a waiting call a final refusal](a-second-restore-gave-a-waiting-call-a-final-refusal.md).
- [Opening a missing snapshot waited for shard 0](opening-a-missing-snapshot-waited-for-shard-0.md).

## Limits

A node of an earlier version still records the refusal, so a grant that meets one just after a restore is used up, and the call gets `token_mismatch`.
