# Keys that were not replaced went unreported

- **Status:** fixed
- **Tests:** `TestStatusWarnsOfKeysThatAreNotReplaced` in `test`
- **Cost:** Sessions of under 20 minutes always show as a problem.
- **Found by:** A model that tested cb26539d.

## How it showed

New URLs lasted five minutes, and `status` was well.

## What caused it

Only a failed fetch counted as a problem.

## How it was fixed

A fetch that leaves under 20 minutes is reported as `store_credentials`. The URLs cannot be longer, since none outlives its session. Signing with an assumed role would be a new feature.
