# Many revocations stopped a restart

- **Status:** fixed
- **Tests:** `TestANodeServesAlthoughListingTheRevocationsTakesLong` in `internal/server/auth`
- **Cost:** None known.
- **Found by:** A model that tested cb26539d.

## How it showed

After a restart every node answered `unavailable`.

## What caused it

One limit of 5 s covered the whole listing.

## How it was fixed

Each page has that limit. While a listing is under way, the nodes confirm their lists to each other. Revocations are still kept for ever, and listed whole each time.
