# Removing a name succeeded while a squash kept it

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAnRmThatASquashOvertakesLeavesTheName` in `test`
- **Cost:** None.
- **Found by:** The tester of the fix for a refused `rm`.

## How it showed

`rm NAME` and `squash NAME` ran at once. In 22 of 201 races both succeeded, and the name still restored the data. In a few others `rm` failed, but had removed the name, so retention could delete the copy.

## What caused it

`rm` resolved the name, and then listed that snapshot's names. If the squash had moved the name in between, it found none, and deleted only the original. And it put no name back on a snapshot that had been replaced.

## How it was fixed

The name that was given always counts among the snapshot's, so `rm` notices that it has moved, and exits with 4. Names that it has removed go to the copy if the snapshot turns out to be replaced. Both cases of the test failed without the fix.
