# An open volume seemed to have ended earlier

- **Bugs:** wrong-ending
- **Status:** fixed
- **Tests:** `TestAWriterThatClosesDuringAListingKeepsItsCheckpoint`, `TestANodeThatHasAlwaysBeenSlowDoesNotDecideWhenAWriterClosed` and `TestAStaleHostThatOpensTheSandboxAgainDisplacesNothing` in `internal/tenancy/retention`
- **Cost:** A listing reads a writer's row again; a volume that is closed on a node whose clock nothing has confirmed counts as open for one more token window.
- **Found by:** the reviewer of the fix for a stale host that displaced an open volume

## How it showed

A stale host that had begun while a volume was open displaced its checkpoints all the same, in four cases. The simulation with several hosts found the last three.

## What caused it

- The volume was closed just between a listing's read of its row and that of its hold. No hold and no time of closing is what a fence leaves.
- The node had been slow for as long as it had led, and had not heard the store's time. So the close was dated by the horizon, which lags.
- An agent of the previous version went on from a checkpoint that had been deleted or squashed, and so got a new writer. The old one seemed to close.
- It also got a new writer if its host had opened its last checkpoint a second time.

## How it was fixed

- The listing reads the row again, and counts a writer whose row has changed as open.
- With no second clock, the close is dated a token window after the horizon's time. A node that is behind the store allows for the store's precision.
- The writer is found by the hold, which outlasts the snapshot.
- Writers that have not named themselves, and have one holder and one beginning, are open for as long as any of them is.
