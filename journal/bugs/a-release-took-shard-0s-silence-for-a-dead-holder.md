# A release took shard 0's silence for a dead holder

- **Status:** fixed
- **Tests:** `TestAnothersHoldIsNotReleasedWhileShard0IsSilent` in `internal/server`
- **Cost:** A release of another's hold needs shard 0, and one empty commit there, unless it has `--even-if-alive`. A holder's own releases are unchanged.
- **Found by:** A model that tested cb26539d.

## How it showed

Only the link between two leaders was cut. `tidemark release` ended the hold of an agent that sent heartbeats, and its volume's layer was deleted.

## What caused it

After 1.5 s with no answer from shard 0, the release went ahead, so that releases would need only their own shard.

## How it was fixed

It now gets `unavailable`. Shard 0 also answers only after a commit, because a leader that has been replaced hears no heartbeats, and could have called a living holder silent.

A `Release` without `for_another` still says that the hold is the caller's own. Demanding the holder in each would break every released program.
