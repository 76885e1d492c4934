# A record that witnesses had denied counted once they were down

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestARecordThatWitnessesHaveDeniedIsNotPutToThemAgain` in `internal/ownership`
- **Cost:** If a record's confirmation fails, the shard waits for the next round's record, which takes up to a second.
- **Found by:** the tester of the fix for [witnesses that had stalled](witnesses-that-had-stalled-were-passed-over.md)

## How it showed

In a cluster of three nodes, one node's address for the store came to lead to a copy of the bucket. The others denied its ownership record, and it reported `bucket_differs`, as it should.
Later the real store was down for eight seconds. When the address had been mended, the node took the real bucket for the copy. Its shard added and deleted no layer, and `status` advised a forced start.
It showed with one replica of each shard and with three, and also if the other two nodes were restarted instead.

## What caused it

The fix for stalled witnesses moved the confirmation of a record into a task of its own. That task put a denied record to the witnesses again and again, also after the node had found that its bucket was a copy and had stopped writing.
A witness that cannot look has no vote. So as soon as none could look, the record counted as written, although only the copy had it.

## How it was fixed

A record is put to the witnesses only once, as it was before that fix (`Owner.confirmLatest`). Another try takes another round, and a node that knows its bucket to differ writes no record.

The test was seen to fail without the fix.
