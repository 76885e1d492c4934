# A failed open erased the answers of the closed volume of its name

- **Status:** fixed
- **Tests:** `TestAFailedOpenErasesNoAnswer` in `internal/agent`
- **Cost:** None.
- **Found by:** A model that tested cb26539d.

## How it showed

An open was refused with `sandbox_taken`. Repeats of the earlier suspension and checkpoint then got `not_found`.

## What caused it

The agent forgot them before it pinned.

## How it was fixed

It forgets them just before the new volume's record is written. An open that is refused with `does_not_fit` has had the name for a moment, so after that a repeat needs the volume's ID.
