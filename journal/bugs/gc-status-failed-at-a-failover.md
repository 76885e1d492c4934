# `gc status` failed at a failover, and blamed the bucket

- **Status:** fixed
- **Tests:** `TestAChangeOfLeaderIsNotShownAsAnUnconfirmedCollector` in `test`
- **Cost:** None.
- **Found by:** A model that tested [the confirmation of `gc status`](gc-status-showed-a-pause-that-had-ended.md).

## How it showed

While nodes were frozen, cut off and restarted, `gc status` twice exited with 1 and said that the bucket had not confirmed its answer. The bucket was well.

## What caused it

Every error of the confirmation became part of a successful answer, even the end of the leader's epoch. So nobody asked the next leader.

## How it was fixed

That error now fails the call, which is then repeated like any other.
