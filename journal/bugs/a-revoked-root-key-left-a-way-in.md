# A revoked root key left its thief a way in

- **Bugs:** S11, S18
- **Status:** fixed
- **Tests:** `TestAThiefKeepsNoKeyOnceTheLeakedRootIsRevoked` and `TestRevokingARootKeyStopsTheWritingOfItsGrants` in `test`, `TestAHoldThatDoesNotKnowItsRootKeyLapsesWithAny` in `internal/server/auth`
- **Cost:** After `keys add-root`, new API keys must be made with an admin's certificate or a new key. The terms of a hold have one more field. If a root key was ever revoked, sandboxes that run across the upgrade to row format 9 need `volume extend`.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

A thief who kept asking for keys got an admin's key under the new root key, before the old one could be revoked. And a host went on publishing under a grant of a forged key after the revocation.

## What caused it

`CreateApiKey` signed under the present root key for a caller of any root key. A hold's terms named their API key, but not its root key.

## How it was fixed

A key of an earlier root key may make no keys. The terms have the root key's version, and every write checks it.

A hold from before this change does not know its root key. It allows no writing once any root key is revoked, since it may be the thief's.

## Limits

Revoking an admin's API key revokes that key alone, and not those that it has made, or replacing an honest admin's key would lock every tenant out. No key is made
without a record, so `api-key list` shows them all, and the nodes' logs say who made each. If in doubt, revoke the root key.

## Review

A second engineer read the case of a node that has not yet heard of the new root key. It signs under the old one, so the revocation ends that key too.

A later review checked, by reading, that the lapse of an old hold is consulted only for writing. A running VM keeps its reads and its pins.
