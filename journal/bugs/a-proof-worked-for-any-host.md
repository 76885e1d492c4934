# A leaked proof worked for another tenant's host

- **Bugs:** S21
- **Status:** fixed
- **Tests:** `TestAProofIsOfNoUseToAnotherHost` and `TestTheFirstProofOfANewHolderNamesItsHost` in `test`, `TestOnlyAProofThatNamesItsBearerIsEvidenceForLong` in `internal/security/proof`, `TestAProofThatNamesNobodyDoesNotGetItsBearerNamed` in `internal/server/auth`
- **Cost:** A proof is up to 10 bytes longer. The previous version still accepts it.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

Another tenant's host, which had learnt a hold's ID and proof, got URLs for its chain from a node that had started while shard 0 was down.

## What caused it

A node that cannot look a holder up takes the proof as evidence of ownership, and the proof named nobody.

## How it was fixed

The proof has a hash of the holder's machine under its MAC, and such a node compares that with the caller's.

A leader that has not yet heard of the holder takes the name from the caller. A proof that names no machine, as those of the previous version do, is evidence
about its bearer for only an hour, which is as long as the URLs work that were sent with it.

## Limits

For that hour, a leaked proof of the previous version works for any host, on a node that cannot look its holder up. A leader that cannot either renews it, for as long as that outage lasts. If a restore has lost its holder, its bearer can also use it to pin that chain again, for reading, until deletion is resumed. That new hold lasts like any other. Refusing it sooner would stop honest VMs in an outage during the upgrade. This is [an open bug](a-proof-that-names-nobody-works-for-any-host.md).

## Review

A second engineer read the change, and checked that the signer and the checker name a machine alike, for certificates and for API keys. No fault was found, and no new test was tried.

A later review found that a leaked proof which named nobody could be exchanged for one that named the thief, and lasted a week, because the leader took the name from the caller. The guard no longer passes on the name of such a bearer.
Another reader checked that the name is removed after it is set and before the request is forwarded, and added the pin after a restore to the limits.
