# An upload failed on a bucket's quota

- **Status:** fixed
- **Tests:** `TestAnUploadWaitsForABucketsQuota` in `test`
- **Cost:** None known.
- **Found by:** A model that tested cb26539d.

## How it showed

The upload failed, although the guide says that uploads wait.

## What caused it

The store's 403 was taken for a bad signature.

## How it was fixed

Those codes are retried, like a 507.
