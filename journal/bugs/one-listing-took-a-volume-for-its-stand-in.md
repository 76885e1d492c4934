# One listing took an open volume for its stand-in, which had ended

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestACopyFromBeforeTheUpgradeIsKeptOnceItsStandInHasEnded` in `internal/tenancy/retention`
- **Cost:** A listing reads the rows of a writer and its successors a second time if all have ended. Such a checkpoint may stay for one more pass.
- **Found by:** A tester of the core.

## How it showed

A volume was open during an upgrade from format 9, and its last checkpoint had been deleted. The one before was squashed onto another shard. The volume made one more checkpoint, which was deleted too.
A stale host then saved the sandbox, and `prune --keep-last 1` deleted the copy, although the volume was still open.

## What caused it

The search for that volume had found only its hold, and had made a stand-in for it the successor of the copy's writer. The volume then went on as that very writer. Two rows must not keep each other,
so the listing that learned of this only marked the writer as abroad. But it had described the writer already, and so reported it as closed. The next listing would have been right.

It took another checkpoint of the same host, whose search kept the stand-in's row. Otherwise the news came in a report, before the listing.

## How it was fixed

Before a listing says that a writer and all its successors have ended, it reads their rows again. The test and the tester's script failed without the fix, and pass with it.
