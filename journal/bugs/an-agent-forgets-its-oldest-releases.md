# An agent forgets its oldest releases

- **Bugs:** forgotten-release
- **Status:** open
- **Tests:** `TestAnAgentReleasesAHoldThatComesBackFromLongAgo` in `internal/agent`
- **Cost:** Less than a loss or a wrong answer: a hold that a restore brings back keeps its layers until its host reboots or is fenced.

## How it showed

A volume was closed after a backup, and the agent's list of released holds then filled up twice. After the restore, the volume's hold was back and stayed. `tidemark holds` lists it.

## What caused it

The agent [releases again the holds that come back](a-restore-brought-back-released-holds.md), but remembers only the last 100,000 or so. At ten releases a second, that is about three hours.

## Why it is open

No fix was built, since it is a small leak. The agent may not release a hold merely because it has no record of it, for two agents can share a holder. A mark of the agent in each hold's token would tell them apart, and could replace the list.
