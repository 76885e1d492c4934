# A full bucket deleted the times to go back to

- **Status:** fixed
- **Tests:** `TestAFullBucketKeepsTheTimesToGoBackTo` in `internal/shipper`
- **Cost:** In a bucket that stays full and busy, the log uses up the ballast sooner, and pins and restores then wait for room.
- **Found by:** A model that tested the operator's runbooks.

## How it showed

A bucket was full for a minute. A time that `backup take` had printed two minutes before was then out of reach, although `log.keep` was a week.

## What caused it

After 10 s in a full bucket, a log gave up all but its last two bases, so that it would leave ballast for deletions. Only the internals' page said so.

## How it was fixed

The log keeps `log.keep` whatever happens. [The last quarter of the ballast](the-log-used-up-the-ballast.md) is what keeps deletion possible. An operator who would rather have the room can lower `log.keep`.
A base that the log has merely outgrown takes ballast only once the last one is older than `log.keep`, since until then it would free nothing.

Giving up the past only once most ballast is spent was proposed. That would still delete backups that nobody had agreed to lose, and only later.

Nine callers then pinned for two minutes in a full bucket with 1 MiB of ballast. They got 9,526 pins, against 9,577 before this change, and `rm --now` emptied the bucket within 3 s both times.
