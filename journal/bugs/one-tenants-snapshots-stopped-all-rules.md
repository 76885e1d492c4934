# One tenant's snapshots stopped other tenants' rules

- **Bugs:** S9
- **Status:** fixed
- **Tests:** `TestSnapshotsThatDisplaceNothingHoldUpNoPass` in `internal/tenancy/retention`
- **Cost:** A value of the label that has more than 32 MiB of undecided snapshots takes several passes to prune.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

A tenant made 3,400 copies of one snapshot with the largest labels. Another tenant's rule then deleted nothing in 45 s.

## What caused it

One value of the rule's label did not fit in memory. The pass divided the values into more and more parts, in vain, and listed the namespace for each.

## How it was fixed

The selector forgets a value's oldest undecided snapshots once they take a quarter of its memory. That only keeps them for a later pass. The hash that divides the values
differs in each pass, so nobody can choose values that stay together.

## Limits

A shard applies its rules one after another, so a namespace that takes long to list delays the others by that long. Every pass ends, so their deletions are late, but they come.
A quota of snapshots bounds the delay.

## Review

A second engineer read how the selector forgets. A snapshot whose newer generations are forgotten is not deleted in that pass.
