# A checkpoint's token makes a second snapshot on a later volume

- **Bugs:** checkpoint-token-on-a-later-volume
- **Status:** open
- **Tests:** `TestACheckpointsTokenMakesOneSnapshotThoughItsNameIsOpenedAgain` in `internal/agent`
- **Found by:** A model that followed a tester's lead.

## How it shows

A volume is checkpointed with a token, and closed. Another volume gets its name. The first request is then repeated, without `id`, and makes a snapshot of the second volume. Nothing is lost.

## Why the agent cannot tell

A token is any string that is new for its volume, such as the guide's `turn-17`. So a caller may send `turn-1` for each volume that it opens as `vm`. Its second request has the same bytes as that repeat, and finds the same state.

It needs a new snapshot. Given the old one, it would close the volume and lose its work. Given a refusal, it could not save. Both are worse than a spare snapshot, so neither was built.

Only another request helps. One that has the volume's `id` never reaches a later volume.
