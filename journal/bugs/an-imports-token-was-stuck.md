# An import's token got token_expired for ever

- **Status:** fixed
- **Tests:** `TestAnImportBeginsAgainOnceItsPublishHasExpired` in `internal/agent`
- **Cost:** An import syncs its receipt twice.
- **Found by:** A model that tested cb26539d.

## How it showed

An agent died just before an import's Publish arrived. A repeat after the catalog's token window, and within the promised day, got `token_expired`, although no snapshot had been made.

## What caused it

The repeat sent the recorded Publish again, and did not know that refusal as final. The same was true of `holder_fenced`.

## How it was fixed

Both refusals now begin the import again. The receipt also gets the snapshot once there is one, so that an import which was answered and then deleted is not made anew.
