# A killed `undelete` left the snapshot without its names

- **Bugs:** undelete-loses-names
- **Status:** fixed
- **Tests:** `TestAnInterruptedUndeletionGetsItsNamesBack` in `internal/tenancy/retention`, `TestTrash` in `test`
- **Cost:** Each shard looks at one more table every second.

## How it showed

The command undeleted, and then set each name. The first step dropped the only record of those names, so a repeat found none, and a rule deleted the snapshot an hour later.

## The fix

The undeletion records the names, and the snapshot's shard has shard 0 set them. Retention spares the snapshot until then. The request lists the names, so that a user gets back only those that it may set.
This is not in the models or in `lab/sim`. A name that is over its quota is not set, and the command then fails with that reason.

That fix left a gap, which [the promise check](../promise-check-with-seed-65.md) found. A repeated `undelete` saw that the snapshot was back, and succeeded while its names were still owed.
The read with which each SDK begins now finishes that renaming first. `TestARepeatedUndeletionWaitsForTheNames` checks it.
