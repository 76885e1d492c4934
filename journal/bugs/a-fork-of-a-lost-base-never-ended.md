# A fork of a sandbox whose base was given up waited until its timeout

- **Status:** fixed
- **Tests:** `TestAForkOfASandboxWithALostBaseIsRefused` in `test`
- **Cost:** One more read to open or fork a sandbox that has no checkpoint.
- **Found by:** A tester (a model).

## How it showed

The fork got `unavailable`, and was told that the sandbox had moved on.

## What caused it

A condemned source was taken for a head that had moved, and each retry read the same base again.

## How it was fixed

`headOf` refuses with `layer_condemned` if the sandbox no longer has the reference to its base.
