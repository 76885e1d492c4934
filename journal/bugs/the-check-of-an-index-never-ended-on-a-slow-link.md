# On a slow link to the store, `push --parent` never ended

- **Status:** fixed
- **Found by:** A tester (a model).
- **Tests:** `TestTheCheckOfAnIndexEndsOnAStoreThatIsSlow` in `volume/cache`

## How it showed

Each of a client's requests to the store took 40 s. Restores and squashes succeeded, but `push --parent` did not end in 420 s.

## Cause

Before it publishes, a push reads its ancestors' indexes past the cache. That read had 30 s, and each repeat had 30 s again. Reads through the cache double their limit.

## Fix

A read past the cache now repeats a stalled request by the same rule, `lengthenTimeout`.

## Cost

After a long outage, a request that hangs is replaced later, as for every other read.
