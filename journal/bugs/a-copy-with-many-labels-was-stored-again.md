# A copy with many labels was stored again

- **Status:** fixed
- **Tests:** `TestARepeatedCopyWithManyLabelsSendsNothing` in `test`
- **Cost:** Such a snapshot can be copied only to an upgraded cluster.
- **Found by:** A model that tested cb26539d.

## How it showed

Each repeat stored all layers.

## What caused it

The copy dropped its two hints if they did not fit.

## How it was fixed

They [no longer count](thirty-two-labels-stopped-an-import.md).
