# Authorizing a call read rows that it did not need

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAuthorizingACallAsksOnlyForTheSnapshotsRow` in `internal/server/auth`, `TestTheft` in `test`
- **Cost:** `LookUpAgeRequest` has one more field. An earlier node ignores it.
- **Found by:** `make test` on a busy machine

## How it showed

`TestTheft` sets 10,000 names, and ran out of time on a busy machine. Run side by side under the race detector, that case took 73 s, and 58 s before the fixes for open writers and for the names of copies.

## What caused it

The guard looks a snapshot up to learn its namespace. Since those fixes the answer also described the snapshot's writer and its original, from rows that are not cached. That was a sixth of the leader's work.
Setting a name also scanned the snapshot's names twice.

## How it was fixed

The guard asks for the snapshot's row only, and setting a name scans once. Side by side on a busier machine, the case now takes 163 s, and 166 s before those fixes.

## Limits

The case needs about four minutes of CPU time under the race detector, and has four minutes to finish. So a machine that is busy enough still fails it.
