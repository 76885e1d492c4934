# A checkpoint's token made two snapshots if its hold was released while the agent was down

- **Bugs:** token-of-a-released-hold
- **Status:** fixed
- **Tests:** `TestATokenMakesOneSnapshotIfItsHoldIsReleasedDuringARestart` and `TestATokenMakesOneSnapshotIfHoldsAreReleasedAfterADeathAtAnyStep` in `volume`
- **Cost:** The Go SDK has one more call, `Journal.KeepPublishes`. No format has changed.
- **Found by:** the tester of the fixes for the confirmation of checkpoints

## How it showed

A checkpoint had been published, but the volume had not yet written its receipt. An operator released the checkpoint's hold, and the agent's server was killed.
The command repeated its token, and got a second snapshot. With only the release or only the kill, it got the first.

## What caused it

Until there is a receipt, only the journal of holds has the publish's request. `Journal.Recover` dropped an entry whose hold had been released, and that request with it.
`Volume.finishEarlier` then found no draft, and gave the checkpoint up as if it had never been sent.

## How it was fixed

The manager tells the journal which chains are a volume's next one, with `Journal.KeepPublishes`. For those, `Recover` returns the draft although its hold has ended, and also if the catalog has forgotten that hold since, as it does after the token window.
The volume then goes on as if the hold had been released while it was running: it repeats the request, which needs no hold, writes the receipt, and pins the chain again. The entry stays until the draft is released.

Somebody who did not write the fix found the first test stricter than the one that was expected to fail. That is its case `BeforeTheLink`, which now also demands the first snapshot, after each of two restarts.
