# A new open of a volume was taken for a repeat

- **Bugs:** R9
- **Status:** fixed
- **Tests:** `TestANewOpenIsNotTakenForARepeat`, `TestAnOpenWithNoTokenIsStillSafeToRepeat` in `internal/agent`, `TestAVolumeObjectStandsForOneVolume` in `test/sdk`
- **Cost:** Running `volume open` or `volume create` twice now fails with `already_exists`, unless both runs have the same `--token`.

## How it showed

A job opened `app:latest`, wrote to it, and died. The name moved, and the job ran again. Its open succeeded, and gave the old snapshot with the dead job's writes.

## What caused it

The agent recognised a repeat by comparing the requests' fields, and two calls can have the same fields.

## How it was fixed

`OpenVolume` and `CreateVolume` have a token, which the three SDKs and the command line make for each call.

## What is left

A caller that sends no token, such as an older SDK, is still answered by its fields alone. Refusing it would fail its honest repeats.

## Review

A second engineer found that no test repeated an open without a token any more, and added one across a kill of the server. It passed, and a new open with a token was refused.
