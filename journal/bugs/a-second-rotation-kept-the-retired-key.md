# A second rotation kept the retired key

- **Bugs:** a-second-rotation-kept-the-retired-key
- **Status:** fixed
- **Tests:** `TestTheRotationGuideNamesTheLineOfTheOldKey` in `test`
- **Cost:** None.
- **Found by:** A tester (a model).

## How it showed

After two rotations by the guide, the second key still opened each node's keyring.

## The cause

The operator's copy keeps all keys, so step 2 brought the first one back. Step 5 removed only that one.

## The fix

Step 5 removes every key but the last. Trimming the operator's copy would have been wrong: a copy of the bucket has the keyring under the master key of its time. Neither guide said so, and now both do.
