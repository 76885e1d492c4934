# A retry made a second API key

- **Status:** fixed
- **Tests:** `TestARepeatedRequestForAnAPIKeyMakesOnlyOne` in `test`
- **Cost:** The Python and TypeScript SDKs can make keys only on upgraded nodes, since earlier ones refuse an unknown JSON field.
- **Found by:** A model that read cb26539d's documents.

## How it showed

After a lost reply, the retry of `CreateApiKey` made another key. The first stayed valid and listed, though nobody had its secret.

## The cause

The request had no token.

## The fix

It has one, which the command and the SDKs set. The key's ID is a hash of that token and the caller's credential, so the conditional PUT of the key's record decides between two tries, on any nodes.
A retry signs the same claims again, and any other request gets `token_mismatch`. The record is not signed, so a retry takes only the root key's version and a default expiry from it.

## A repeat after the key's revocation

This was suspected, and is right. The repeat gets the same key with `revoked` set, its secret stays refused, and no other key is made. `TestARepeatedRequestRevivesNoRevokedAPIKey` passed with no change.
