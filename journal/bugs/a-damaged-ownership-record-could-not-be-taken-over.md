# A damaged ownership record could not be taken over

- **Bugs:** C9
- **Status:** fixed
- **Tests:** `TestADamagedRecordCanBeTakenOver` in `test`
- **Cost:** None.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

One bit of a shard's ownership record was flipped, and the node restarted. The shard granted nothing for good, `status` said to mend the store, and `force-start` found
nothing to take over. If the damage was not UTF-8, `GetCollector` itself failed.

## What caused it

`JudgeRecords` returned the parser's error, for which `GetOwnership` had no state, and the record's bytes went into a protocol buffer's string.

## How it was fixed

A damaged record counts as a missing one, except that not even a new shard replaces it without an operator. `ownership.Values` puts its hash in its place, so it can be shown and accepted.

## Review

A second engineer read `JudgeRecords` for damaged records that are accepted, empty, or beside good ones in another bucket, and found no fault.
