# Warming counted what the cache had refused

- **Status:** fixed
- **Found by:** A model that tested the agent at cb26539d.
- **Test:** `TestWarmingAdmitsWhatAFullDiskLeftOut` in `internal/agent`

## How it showed

With the cache on a disk of 4 MiB, `agent warm` said that it had fetched 30 MiB and left nothing out. The cache had 4 KiB.

## What caused it

It reported what was missing beforehand. A cache that cannot keep something gives no error, because readers go on without it.

## How it was fixed

It looks at each range again afterwards, and reports what is missing as left out. That also covers ranges which later ones have pushed out.
It first waits for the cache's writes, which come after a fetch has returned. Otherwise a healthy cache would seem to have left out the last ranges.
