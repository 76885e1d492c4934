# A checkpoint's token makes two snapshots if its hold is released while the agent is down

- **Bugs:** token-of-a-released-hold
- **Status:** open
- **Tests:** `TestATokenMakesOneSnapshotIfItsHoldIsReleasedDuringARestart` in `volume`
- **Cost:** No data is lost. A snapshot of which the caller has not heard stays until somebody deletes it, and a retention rule counts it.
- **Found by:** the tester of the fixes for the confirmation of checkpoints

## How it showed

A checkpoint had been published, but the volume had not yet written its receipt. An operator released the checkpoint's hold, and the agent's server was killed.
The command repeated its token, and got a second snapshot. With only the release or only the kill, it got the first.

## What caused it

Until there is a receipt, only the journal of holds has the publish's request. `Journal.Recover` drops an entry whose hold has been released, and that request with it.
`Volume.finishEarlier` then finds no draft, and gives the checkpoint up as if it had never been sent.

## How it could be fixed

`Recover` could return the request with a lost hold, and keep the entry until the volume has repeated the request and written the receipt. The catalog answers a repeat without a hold.
That changes when the journal may drop an entry, and it has not been tried.
