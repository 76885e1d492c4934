# An agent forgot its oldest releases

- **Bugs:** forgotten-release
- **Status:** fixed
- **Tests:** `TestAnAgentReleasesAHoldThatComesBackFromLongAgo` in `internal/agent`, `TestReleasedHoldsAreRememberedThroughAnUpgradeUntilAReboot` in `volume`
- **Cost:** The state directory grows by about 30 bytes for each release until the host reboots, which is some 25 MB a day at ten releases a second.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed

A volume was closed after a backup, and the agent's list of released holds then filled up twice. After the restore, the volume's hold was back and stayed.

## What caused it

The agent [releases again the holds that come back](a-restore-brought-back-released-holds.md), but remembered only the last 100,000 or so. At ten releases a second, that is about three hours.

## How it was fixed

It remembers every release for as long as its holder lasts, which is one boot. The IDs are spread over 256 files, so a search reads only a small part of them, and the holds of open volumes are not searched for. The previous version's two files are still read.

The agent still releases only what it has released before, so it cannot end a hold that is in use. A mark in each hold's token would have needed no list, but the agent would then release whatever its journal lacks, and a grant's token can have no mark.

The first test was seen to fail without the fix. It lets zeros stand for the other releases.

## Limits

What an earlier version had already forgotten stays forgotten.
