# An unset variable widened a rule

- **Bugs:** R7
- **Status:** fixed
- **Tests:** `TestAMissingValueWidensNoRule` in `test/sdk`
- **Cost:** Python and TypeScript callers must name the namespace of a rule, and must leave out a field of a rule that they do not mean to set.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

In TypeScript, a rule with the label `{ kind: undefined }` deleted the whole namespace. In Python, a namespace of `None` or `""` set the rule of `default`, and `per_label=None` made one rule for all sandboxes.

## What caused it

`JSON.stringify` drops an undefined value, and a node takes `null` for a field that is not set.

## How it was fixed

TypeScript refuses an undefined or null value in a map, in a grant's labels and in a rule, and refuses a `Map`. Python refuses `None` in a map, and in any field that is not optional.
Both refuse an empty namespace for a rule.

## Review

A second engineer read both SDKs' encoders, and found nothing. The test driver now turns Go's nil map into an empty one, which weakens no check.
