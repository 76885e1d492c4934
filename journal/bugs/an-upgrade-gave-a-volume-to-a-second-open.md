# An upgrade gave a volume to a second open

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAnUpgradeGivesNoVolumeToASecondOpenWithNoToken` in `internal/agent`
- **Cost:** An open with no token that is under way while the agent is upgraded gets `already_exists` if it is repeated. The volume is then open, and the error says so.
- **Found by:** An engineer who went through the limits in this journal.

## How it showed

An earlier agent opened a volume for a request with no token. After the upgrade, another job's equal request got the same volume, if that was still unchanged.

## What caused it

[A record of such a request](two-opens-with-no-token-share-a-volume.md) now means that it has not been answered. Earlier agents kept theirs after the answer.

## How it was fixed

The record of a request with no token now begins with the word `unanswered`, so an earlier agent's matches nothing. Records with tokens are as before. The test writes the earlier record itself, and failed without the fix.

The helper `leaveUnanswered` now writes that word too. Somebody who did not write the change found its test as strict: it makes the same checks, and its repeats would be refused if the agent did not accept the helper's record.
