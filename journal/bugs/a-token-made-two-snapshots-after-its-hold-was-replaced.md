# A checkpoint's token made two snapshots if its hold was replaced before the agent died

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestATokenMakesOneSnapshotIfItsHoldIsReplacedBeforeARestart` in `volume`
- **Cost:** The journal keeps the entry of such a hold until the volume's next checkpoint. No format has changed.
- **Found by:** the tester of the fix for a token whose hold was released during a restart

## How it showed

A checkpoint was confirmed, but the disk had no room for its receipt. An operator released its hold, and some seconds later the agent's server was killed. Once there was room, a repeat of the token made a second snapshot. With only the release, or only the kill, it returned the first.

## What caused it

The volume kept trying to finish the checkpoint, found that the hold had ended, and replaced it. That took the old hold out of the journal, whose entry had the only copy of the publish's request. [The earlier fix](a-token-made-two-snapshots-after-its-hold-was-released.md) kept the entry only if the hold had ended before the volume first read from it.

## How it was fixed

While a chain is a volume's next one, its draft's hold stays in the journal although it is replaced. It is released with the chain.
