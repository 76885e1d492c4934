# A name went back on the word of another's caller

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestNoNameGoesBackOnTheWordOfAnothersCaller` in `internal/recoverer`
- **Cost:** The row that lists a name of a copy has a few more bytes.
- **Found by:** The reviewer of an earlier fix.

## How it showed

One caller moved a name to other files, and falsely said `to_copy`. Somebody else then gave that snapshot a second name, and a forced start lost the snapshot.
The second name went to the first name's old snapshot, which had other files and could be in another namespace.

## What caused it

A snapshot that has a name is not prepared again, so [a further name](an-older-sdks-squash-during-a-backup-loses-its-name.md) took the first one's whole path. That has the caller's word in it, as well as the shard's.

## How it was fixed

Shard 0 keeps the shard's answer apart, in the row that lists the name, and further names take only that. The test failed without the fix.
