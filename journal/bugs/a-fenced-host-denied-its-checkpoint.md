# A fenced host denied its own checkpoint

- **Status:** fixed
- **Tests:** `TestAFencedHostStillAnswersForItsCheckpoints` in `internal/agent`
- **Cost:** None.
- **Found by:** A model that tested cb26539d.

## How it showed

The repeat of a checkpoint got a final `holder_fenced`, although its token had made a snapshot.

## What caused it

The agent checked its life before it looked the token up. Imports had the same order.

## How it was fixed

Both look the token up first. A checkpoint also waits for the outcome of its own Publish, if that may have been sent. An agent with another repository's nodes is still refused first, because their `not_found` would pass for a deletion.
