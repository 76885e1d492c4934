# A repeated `salvage import` brought deleted copies back as the newest, and a rule deleted later work

- **Status:** fixed
- **Tests:** `TestARepositoryOfFormat4IsImportedWhole` in `test`
- **Cost:** A copy now has its old time, so a rule by age may delete it at once. `Publish` has the new field `created_unix_ms`. An import takes one fsync for each snapshot and name.
- **Found by:** A model that tested cb26539d.

## How it showed

Days 1 to 4 were imported, day 5 was pushed, and keep-last 2 left 4 and 5. A repeat published the deleted days again, and the rule deleted day 5 in their favour.

## What caused it

A copy was dated at its import, and the import knew its copies only by listing the live snapshots.

## How it was fixed

A copy keeps its old time, as its date and as its writer's beginning, so it displaces nothing newer however late it comes. A publish may only move its own date back, and never before its ancestors'.
The command also records each snapshot and name that it has imported, beside its journals of holds. A repeat names what has gone since, and skips it.

## Options, wrong guesses and limits

- An old beginning with a new date needs no new field. But the copies would then not displace each other.
- The catalog has no place for such a record, and a label on the copies goes with them. A repeat from another machine therefore imports deleted snapshots again, but as old ones.
