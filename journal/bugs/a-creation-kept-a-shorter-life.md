# A sandbox's creation succeeded, and kept an earlier and shorter life

- **Status:** fixed
- **Tests:** `TestARepeatedCreationMakesTheSandboxLastAsAsked`, `TestSnapshotsLastAsLongAsAModelSays` in `internal/tenancy/retention`
- **Cost:** A repeat under a new token moves the expiry, and raises `expiry_version`.
- **Found by:** A model that tested cb26539d.

## How it showed

`sandbox create --ttl 7d` found an unused sandbox with 8 s to live, and succeeded. Seconds later the sandbox and a confirmed checkpoint were gone.

## What caused it

`wouldMake` compared only whether there was an expiry.

## How it was fixed

The creation raises the expiry to the later of the two. It raises the expiry's version too, so a late `SetSandboxExpiry` cannot shorten it again.

## Options, wrong guesses and limits

Refusing another lifetime would not do. The same lifetime, asked for again just before the first ends, is the same loss.
