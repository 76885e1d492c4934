# An interrupted open used up its grant

- **Status:** fixed
- **Tests:** `TestAGrantOutlivesAnOpenThatIsCutShortWhileItReadsIndexes` in `internal/agent`
- **Cost:** The hold of such an open lasts for another 30 s if nobody repeats it.
- **Found by:** A model that tested this round's fixes.

## How it showed

A caller's timeout ended an `OpenVolume` while the store was slow. The repeat, with the same token, was told that the grant had been used. A load with faults met this 22 times.

## What caused it

The agent kept a grant's hold for a repeat only until a call had claimed it. If the indexes then could not be read, it released the hold, and a grant makes only one.

## How it was fixed

After an error that is worth a repeat, the hold waits to be claimed again, as it does when its caller has left before the catalog's answer. A repeat that comes over 30 s later still needs a new grant.
