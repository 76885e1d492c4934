# A revoked root key left its thief a way in

- **Bugs:** S11, S18
- **Status:** fixed
- **Tests:** `TestAThiefKeepsNoKeyOnceTheLeakedRootIsRevoked` and `TestRevokingARootKeyStopsTheWritingOfItsGrants` in `test`
- **Cost:** After `keys add-root`, new API keys must be made with an admin's certificate or a new key. The terms of a hold have one more field.

## How it showed

A thief who kept asking for keys got an admin's key under the new root key, before the old one could be revoked. And a host went on publishing under a grant of a forged key after the revocation.

## What caused it

`CreateApiKey` signed under the present root key for a caller of any root key. A hold's terms named their API key, but not its root key.

## How it was fixed

A key of an earlier root key may make no keys. The terms have the root key's version, and every write checks it.

## What is left

A key does not record who made it, so after revoking a stolen admin's key, look through `api-key list` for keys that it has made. Holds from before this change do not know their root key.

## Review

A second engineer read the case of a node that has not yet heard of the new root key. It signs under the old one, so the revocation ends that key too.
