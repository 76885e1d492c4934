# A squash stopped an unfinished import

- **Status:** fixed
- **Tests:** `TestAnImportOfFormat4GoesOnAfterASquash` in `test`
- **Cost:** None known.
- **Found by:** A model that tested cb26539d.

## How it showed

The repeat got `wrong_key` at a fork.

## What caused it

A squashed chain of one layer passed for the copy, because it was as long.

## How it was fixed

An encrypted chain is never taken for a copy, so the old one is converted again.
