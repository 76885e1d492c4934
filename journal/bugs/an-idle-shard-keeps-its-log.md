# An idle shard kept its log past `log.keep`

- **Status:** fixed
- **Found by:** A tester (a model).
- **Tests:** `TestAnIdleShardForgetsItsOldEntries` in `internal/shipper`
- **Cost:** An idle shard writes at most one small segment for each base.

## How it showed

With `log.keep` at 6 s and `log.base_every` at 3 s, all 14 objects were still there after 30 s, in three of three runs. With a push each second, all were trimmed.

## Cause

The first guess was that an idle shard takes no base. A longer run showed that it took one each minute, and that all the objects were gone after two. There were two causes.

- With no head to wake it, the task looked at the base's age once a minute. That is what the tester saw, and it does not matter with the default times.
- Entries left the head only once they filled 64 KiB, and only segments are trimmed. So an idle shard's last entries, with their keys, stayed until its housekeeping had filled the head. The unit test shows that with the default times.

## Fix

The task looks four times in each `log.base_every`, but at most once a second and at least once a minute. The head's entries become a segment once a base that has one of them is `log.base_every` old.
The rule for what may be deleted (G15) is unchanged, so a recovery has all that it had.

Cutting a segment after every base would forget entries about one base sooner. It would also add a write to every recovery and to every base of a busy shard, so it was not built.

## Limits

The log is trimmed by whole bases and segments, so an entry can outlast `log.keep` by a seventh of that and a few times `log.base_every`. The guide to encryption now says so.
