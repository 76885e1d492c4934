# A segment of the local store's log had no bound on its keys

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestASegmentEndsWhenItHasManyKeys` in `internal/store/localstore`
- **Cost:** None.
- **Found by:** An engineer who was fixing or reviewing another bug. Which one was not recorded.

## How it showed

By reading. A segment that had its limit of keys took more, so only its size and its age bounded their memory.

## What caused it

An assignment of three values was split into three statements, and a commit's keys were then cleared before they were counted.

## How it was fixed

They are counted first.

## Review

A second engineer read the counting against failed writes, the empty frame after each commit, and the start of a new segment, and found no fault. A segment can pass its limit by one commit, whose size is bounded.
