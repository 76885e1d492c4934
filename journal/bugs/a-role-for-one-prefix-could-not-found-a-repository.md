# A role for one prefix could not found a repository

- **Status:** fixed
- **Tests:** `TestARoleThatMayListOnlyItsPrefixLearnsThatAKeyIsMissing` in `internal/store/s3`
- **Cost:** One more request for each 404, with such a role.
- **Found by:** A model that tested cb26539d.

## How it showed

The node waited for ever.

## What caused it

Each 404 was confirmed with HeadBucket, which needs the right to list the whole bucket.

## How it was fixed

After a 403 there, it lists one key under the prefix. Always listing would be simpler, but nodes poll for missing keys, and a LIST costs twelve HEADs.
