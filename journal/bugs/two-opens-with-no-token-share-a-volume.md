# Two opens with no token shared a volume

- **Bugs:** two-tokenless-opens
- **Status:** fixed
- **Tests:** `TestTwoOpensWithNoTokenShareNoVolume`, `TestACallerWithNoTokenThatHungUpGetsItsVolume` and `TestAnOpenWithNoTokenIsStillSafeToRepeat` in `internal/agent`
- **Cost:** A caller that sends no token, such as an older SDK, gets `already_exists` if it repeats an open whose reply was lost after the agent had decided to send it. The volume is then open, and the error says so.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed

Two jobs opened one volume name with the same fields and no token, before either had written. Both succeeded, and they then wrote to the same files.

## What caused it

The second job sends the same bytes as a repeat of the first, and [the volume is still fresh](a-new-open-was-taken-for-a-repeat.md). The agent cannot tell them apart.

## How it was fixed

It does not have to. It gives a volume to only one request that has no token, by removing the record of the request just before it answers (`handOver`). A repeat still succeeds if the first try
ended earlier than that, as when the agent is killed during the open or the caller hangs up. Any other is refused, with an error that says to send a token or to upgrade.

The test of repeats without a token now puts the record back to stand for a try that was not answered. The audit and the promise check send tokens with their opens, since they demand that every repeat succeeds.

## Limits

A volume that an earlier agent opened still has its record, so at first [one more request could get it](an-upgrade-gave-a-volume-to-a-second-open.md). That is fixed.

## Review

A second engineer went through concurrent opens, closes between the two steps, and crashes, by reading, and found no way to share a volume.
The changed test of repeats still makes each of its checks of freshness with the record in place. But it writes that record itself, so it would not notice one that is removed too early, and a new test has a real caller hang up.
The audit and the promise check make the same calls under the same faults, now with tokens as every SDK does, so they no longer put opens without a token under faults.
Each has since got one more sandbox, whose opens have no token. Only its repeats may get `already_exists`, and only after a try that had no answer. It then goes on with that volume, which must be whole.
