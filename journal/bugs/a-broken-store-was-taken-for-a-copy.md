# A store that answered everything with NoSuchKey was taken for a copy

- **Status:** fixed
- **Tests:** `TestAPeerWhoseStoreDeniesEveryKeyHasNoVote` in `internal/store`
- **Cost:** None.
- **Found by:** A model.

## How it showed

`status` reported `bucket_differs` while a store answered reads and writes alike with `NoSuchKey`.

## What caused it

A peer that does not find a probe tries to create it, and objected however that failed, unless the probe existed.

## How it was fixed

No working store answers a creation with `NoSuchKey`, so a peer that gets that answer has no vote. After other failures it still objects, because a full or read-only original must not silence objections to a copy.
