# A cursor of a lost history skipped events

- **Status:** fixed
- **Tests:** `TestACursorOfALostHistorySkipsNoEvents` in `test`
- **Cost:** A cursor has about 40 more characters for each shard.
- **Found by:** A model that tested cb26539d.

## How it showed

The bucket and the disks were put back from one backup. A later cursor was accepted once the new log was as long, and skipped 10 of 25 events.

## The cause

A cursor named its place by lineage, term and index. The new history uses the same ones for other entries.

## The fix

Each place also names the ownership record of the head from which it was read. A record has its epoch's random value, and the rows have every epoch of their history. A shard that lacks the record answers `cursor_expired`.

A hash of the last entry was considered. But an entry may be empty, or equal in both histories, and the log has no running hash.

An earlier version's cursor names no record. It is accepted as before, and the next one does.
