# A mistyped revocation was confirmed

- **Status:** fixed
- **Tests:** `TestTheRevocationOfAKeyThatNobodyHasIsRefused` and `TestTheRevocationOfACertificateThatNobodyHasIsRefused` in `test`
- **Cost:** `certs revoke` needs `issued.txt` or `--unlisted` to exit with 0.
- **Found by:** A model that tested cb26539d.

## How it showed

`api-key revoke` with one wrong digit exited with 0, and the leaked key worked on.

## What caused it

Only the ID's form was checked.

## How it was fixed

The ID is revoked, and the call then fails with `not_found` if no key has a record of it. Refusing first would have left a key whose record is lost with no way to end it.

`certs revoke` had the same fault, but no node knows which certificates were issued. So the command revokes the ID, and then fails unless the authority's `issued.txt` has it.
Two other ways were dropped unbuilt. A check digit would not cover the certificates that exist, and could not be told from their IDs. Asking whether a node has ever seen the certificate would refuse one that was stolen before its first use.
