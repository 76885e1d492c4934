# Keep-last deleted a good snapshot on a day-old reading of one that had been lost since

- **Status:** fixed
- **Tests:** `TestARuleKeepsAsManyGoodSnapshotsAsItSays` in `internal/tenancy/retention`
- **Cost:** Under `--keep-last N`, with a pass after each checkpoint, a layer is read up to N times instead of twice.
- **Found by:** A model that tested cb26539d.

## How it showed

Under keep-last 3, a kept snapshot lost its object. The next pass deleted a good one, and left two.

## What caused it

For speed, a rule read only the oldest successor anew, and recalled the readings of the others.

## How it was fixed

[The memory of readings](../../lab/alternatives/trusted-readings/readings.go.txt) is gone. Each round of deletions reads all its successors, as `prune` does. The test that each layer is read just twice went with it. `TestARuleReadsALayerNoMoreOftenThanItKeepsSnapshots` has the new bound.

## Options, wrong guesses and limits

Reading only the ends of recalled layers would find a lost object cheaply, but not damage in the middle. The promise covers both.
