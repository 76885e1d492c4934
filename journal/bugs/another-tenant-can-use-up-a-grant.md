# A tenant who learns a grant's token can use it up

- **Bugs:** S8
- **Status:** open
- **Tests:** `TestAnotherTenantCannotUseUpAGrant` in `test`
- **Cost:** None.

## How it showed

Another tenant sent a pin with the token of a grant, and the rightful host then got `token_mismatch`.

## What caused it

All of a shard's callers share one space of tokens.

## How it could be fixed

No fix has been tried. The records of tokens would have to be keyed by machine, which changes their format.
