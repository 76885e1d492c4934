# An idle shard keeps its log past `log.keep`

- **Status:** open
- **Found by:** A tester (a model).
- **Tests:** None yet.

## How it showed

With `log.keep` at 6 s and `log.base_every` at 3 s, all 14 objects were still there after 30 s, in three of three runs. With a push each second, all were trimmed. The default times were not tried.

## Cause

Probably, `baseIsDue` in `internal/shipper` is not acted on while nothing is written. That is not proved.

## What is left

No fix was tried.
