# Feeds blocked other listings

- **Status:** fixed
- **Tests:** `TestFeedsThatWaitForADeadShardDelayNoOtherListing` in `internal/server/auth`
- **Cost:** A caller's listings can take twice the CPU.
- **Found by:** A model that tested cb26539d.

## How it showed

With one shard down, `ListHolders` took 9 to 18 s.

## What caused it

Listings that waited for that shard kept all the places.

## How it was fixed

Listings that need every shard have places of their own. They can hold up only each other, and all of them wait for the dead shard anyway. Freeing the places of a waiting call would have left the number of such calls unbounded.
