# Resuming was called invalid while the shards settled

- **Bugs:** resume-while-settling
- **Status:** open
- **Tests:** `TestResumingWhileTheShardsSettleCanBeRetried` in `internal/recoverer`
- **Cost:** A wrong answer. Nothing is lost.

## How it showed

In the promise check's configuration `clocks`, with seed 35, two nodes crashed, and an operator's script paused every shard and resumed it. Each `ResumeCollector` got `invalid_argument`, and was told
that the shard had gone back in time. The shards settled a few seconds later. The script had taken the refusal as final, so deletion and retention stayed paused.

## What caused it

`allWhole`, in `internal/shard/admin.go`, gives `schema.ErrRecovering` a final reason, although that state passes by itself. Its text dates from when only a loss of commits led to it.

## What is left

All of it. No fix has been tried. The refusal should be `unavailable`, as that of `gc resume --unclean-stop` is in the same state. A test of restores, in `test/backup_test.go`, expects the present exit code.
