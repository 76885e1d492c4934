# A checkpoint assumed too much of its base

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAFileThatACheckpointCutsBelowAWriteStaysReadable`, `TestEndingACheckpointThatHasReplacedAFileChangesNoByte`, `TestTheDataOfLostLayersStaysEncrypted` and `TestACheckpointKeepsToTheReadersIndexBudget` in `volume`
- **Cost:** None.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed

These were found by reading. If a program wrote to a file in place while a checkpoint replaced or removed it, reads failed once that checkpoint was published.
With `--no-encryption`, a checkpoint whose encrypted layers had all been lost stored their data in the clear.
A volume's first layer could have a larger index than any reader accepts.

## What caused it

A generation remembers how much of a file it inherits, and the new base was shorter. Encryption and the budget for indexes were taken from the parent, and there was none.

## How it was fixed

What a generation inherits past the end of the base is zeros, as it was before the checkpoint was published.
A layer is encrypted if the volume's base is, and a first layer is held to the budget too.

## Review

A second engineer added a seeded test in which two checkpoints replace or remove a file under writes and truncations, and are then published, discarded and folded, with restarts. No byte changed.
By reading, merges keep their chain's encryption too.
