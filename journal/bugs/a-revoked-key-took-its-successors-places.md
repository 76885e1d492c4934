# A revoked key took its successor's places

- **Status:** fixed
- **Tests:** `TestARevokedKeyTakesNoPlacesFromItsSuccessor` in `internal/server/auth`
- **Cost:** One more check of the credential for each call.
- **Found by:** A model that tested cb26539d.

## How it showed

A pin with the new key went from 8 ms to 3 s.

## What caused it

Calls are admitted before they are refused, under their tenant's share.

## How it was fixed

A credential that is revoked or expired is charged to a share of its own, for each call, also on a mux connection.
