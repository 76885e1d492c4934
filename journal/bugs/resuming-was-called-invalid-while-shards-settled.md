# Resuming was called invalid while the shards settled

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestResumingWhileTheShardsSettleCanBeRetried` in `internal/recoverer`, `TestRestoreOfShardsFromDifferentMoments` in `test`
- **Cost:** While a shard settles, `gc resume` waits, and exits with 7 instead of 2 if its time runs out.
- **Found by:** The promise check.

## How it showed

In the promise check's configuration `clocks`, with seed 35, two nodes crashed, and an operator's script paused every shard and resumed it. Each `ResumeCollector` got `invalid_argument`, and was told
that the shard had gone back in time. The shards settled a few seconds later. The script had taken the refusal as final, so deletion and retention stayed paused.

## What caused it

`allWhole`, in `internal/shard/admin.go`, gives `schema.ErrRecovering` a final reason, although that state passes by itself. Its text dates from when only a loss of commits led to it.

## How it was fixed

The refusal is `unavailable`, as it is wherever else `schema.ErrRecovering` is returned, so the SDKs try again. Its text now says that the shard may have gone back in time.
The test of restores demanded the final refusal, and now demands `unavailable` with the same text. No other `invalid_argument` that a node sends is for a state that passes by itself.

## Review

A second engineer followed each refusal of `ResumeCollector`. It would still call `ErrRecovering` from `recovery.End` invalid, but cannot get there, because a recovery that begins changes the version, which is checked first.
The changed test of restores is as strict: it fails at once on success or on a final refusal, and needs the same text. It no longer sees that refusal through the command line. This review was by reading only.

The audit's `TestForcedStartOfSomeShards` still waited for the old refusal, and failed at 54b316c0. It now requires `unavailable` with the words that the shard is settling. A second engineer has read that change, and found it as strict: success or any final refusal still fails, and so does a shard that never gives that answer.
