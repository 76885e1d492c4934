# A push gave up on a frozen store

- **Status:** fixed
- **Tests:** `TestTheCheckOfAnIndexWaitsForAFrozenStore` in `volume/cache`
- **Cost:** None known.
- **Found by:** The promise check, run by a model.

## How it showed

In [the run `outage`](../promise-check-with-seed-73.md), one `push --parent` failed after 62 s.

## What caused it

The new check of ancestors' indexes counted a stalled request as a failure, and a push gives up at the first.

## How it was fixed

A stalled request is made anew, as in every other read.
