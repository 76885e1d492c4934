# A mistyped revocation was confirmed

- **Status:** fixed
- **Tests:** `TestTheRevocationOfAKeyThatNobodyHasIsRefused` in `test`
- **Cost:** None known.
- **Found by:** A model that tested cb26539d.

## How it showed

`api-key revoke` with one wrong digit exited with 0, and the leaked key worked on.

## What caused it

Only the ID's form was checked.

## How it was fixed

The ID is revoked, and the call then fails with `not_found` if no key has a record of it. Refusing first would have left a key whose record is lost with no way to end it.

`certs revoke` still confirms any ID, because only the authority's directory knows which were issued. That is open.
