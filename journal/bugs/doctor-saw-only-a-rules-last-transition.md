# Doctor saw only a rule's last transition

- **Status:** fixed
- **Tests:** `TestEveryTransitionOfARuleIsChecked` in `internal/store/s3`
- **Cost:** None known.
- **Found by:** A model that tested cb26539d.

## How it showed

A rule with GLACIER before STANDARD_IA passed.

## What caused it

The S3 library's type has room for one transition.

## How it was fixed

The rules are decoded into a type of our own, which keeps every class.
