# Two changes to the catalog's rows did not fit what was there

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestEachTableHasALetterOfItsOwn` in `internal/catalog/schema`, `TestTwoVolumesOfAnAgentOfThePreviousVersionAreTwoWriters` in `internal/tenancy/retention`
- **Cost:** None.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed

Both were found by reading, and neither was released. The table of other shards' losses had the letter `R`, and so had the table of a recovery's rounds.
And a hold's row had gained a last field for its writer, while the format stayed 9. An earlier node of that format would have taken the row for damaged.

## What caused it

Two changes chose a letter at the same time, and nothing compared them. The codec's optional fields let a new node read old rows, but not the other way round.

## How it was fixed

The losses have the letter `Q`, and a test compares all letters. The hold's field is gone: the snapshot that was published under the hold already names the writer.

## Review

A second engineer read every change to the rows since 5afa8e0. An earlier node can still decode every row that it reads, except for one with a holder's tag, which is given only once every node accepts that. Its `fsck` would report a reserve's reference, though, if it led the shard again. Since format 10, it cannot.
The test of the letters reads only `keys.go`, and so missed the two tables of package `tenants`. It now has them too.
