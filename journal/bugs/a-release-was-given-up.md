# A release was given up when the credential or the bucket was in trouble

- **Bugs:** V21, V5
- **Status:** fixed
- **Tests:** `TestAVolumeThatIsClosedUnderABadCredentialLeaksNoHold` in `internal/agent`, `TestAReleaseOutlastsARefusedCredential` and `TestAPinWhoseRetryIsRefusedItsCredentialLeavesNoHold` in `client`, `TestAKilledPushDoesNotKeepAFullBucketFull` in `test`
- **Cost:** A client whose credential is refused repeats one of its releases every 2 s.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

A volume that was closed while the host's credential was revoked kept its hold after the credential had been replaced. And a push that was killed while the bucket was full kept its hold, and with it the parent whose deletion would have made room.

## What caused it

The SDK repeated a release only after an answer that asks for a retry, and a refused credential does not. `Recover` repeated an `AddLayers` with its request for upload URLs, which nodes refuse while the bucket is full.

## How it was fixed

Releases and abandoned requests whose credential is refused go into one queue, which is repeated until the credential is accepted or the client is closed. `Recover` asks for no upload URLs, which it never used.

## Review

A second engineer checked, by reading, whether a queued request could release a hold that a retry under the same grant has since got. It cannot, because the journal refuses that grant while it has the request.
