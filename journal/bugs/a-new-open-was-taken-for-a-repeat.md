# A new open of a volume was taken for a repeat

- **Bugs:** R9
- **Status:** fixed
- **Tests:** `TestANewOpenIsNotTakenForARepeat`, `TestAnOpenWithNoTokenIsStillSafeToRepeat` in `internal/agent`, `TestAVolumeObjectStandsForOneVolume` in `test/sdk`
- **Cost:** Running `volume open` or `volume create` twice now fails with `already_exists`, unless both runs have the same `--token`. A repeat with no token is refused once the volume has been used, and needs the catalog if it names its snapshot by a name.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

A job opened `app:latest`, wrote to it, and died. The name moved, and the job ran again. Its open succeeded, and gave the old snapshot with the dead job's writes.

## What caused it

The agent recognised a repeat by comparing the requests' fields, and two calls can have the same fields.

## How it was fixed

`OpenVolume` and `CreateVolume` have a token, which the three SDKs and the command line make for each call.

A caller that sends no token, such as an older SDK, gets the volume only while it is what a new open would make: no file has changed, it has no checkpoint,
and its snapshot's name has not moved (`Volume.IsFresh`).

[Two such callers that both come before any write](two-opens-with-no-token-share-a-volume.md) were a bug of their own.

## Review

A second engineer found that no test repeated an open without a token any more, and added one across a kill of the server. It passed, and a new open with a token was refused.
`TestAnOpenWithNoTokenIsStillSafeToRepeat` at first repeated the open after a write, which is what the second job does. It now demands a refusal there, and success before.
A third engineer found that replacement stricter, but did not accept the two early callers as a mere limit, since they go on to write to one volume.
