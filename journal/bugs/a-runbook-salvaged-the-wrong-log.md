# The runbook for two buckets lost the snapshots that it was to save

- **Status:** fixed
- **Tests:** `TestASalvageTakesNoLogForWholeThatIsBehindItsOwnDisk` in `test`
- **Cost:** A salvage with no flags copies and reads the node's own directory, if that has a catalog.
- **Found by:** A model that tested cb26539d.

## How it showed

New layers had gone to a copy of the bucket. The guide said to copy them back, "and salvage". That printed "keeps all that its log has", and 6 of 6 confirmed snapshots were gone, in 2 of 2 runs. The next step empties the disks.

## The cause

The later log was in the other bucket, and the guide left out `--disk`. A head that has gone back looks whole.

## The fix

The guide says `--disk` for every node. A salvage with no flags refuses a log that looks whole, if the node's own directory knows that more was shipped.

## Other options, and limits

- Refusing whenever the disk is ahead would refuse after most crashes, since a disk has commits that nobody was told of.
- Comparing the numbers of ownership records was tried first. It missed three publishes in the test.
- Using the one disk unasked would hide that the others may have more.
- A new machine has no disk to compare, and PostgreSQL is not read unasked.
