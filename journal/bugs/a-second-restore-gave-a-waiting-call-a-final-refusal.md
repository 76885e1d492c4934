# A second restore gave a waiting call a final refusal

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestASecondRestoreWhileRegisteringEndsNoLife` in `internal/agent/life`
- **Cost:** None.
- **Found by:** the reviewer of the fix for [a checkpoint just after a restore](a-checkpoint-just-after-a-restore-is-refused.md)

## How it showed

A call had made the agent register again after a restore. A second restore came before the new holder's first heartbeat, and the call got `not_found`, which also means that its volume or its snapshot does not exist.

## What caused it

`Life.renew` passed on the refusal of that heartbeat.

## How it was fixed

It returns `unavailable`, so the caller repeats the call, and the agent registers once more. The test was seen to fail without the fix.
