# A fold of failed checkpoints lost writes, or filled the disk

- **Bugs:** V18, V11
- **Status:** fixed
- **Tests:** `TestAFoldThatIsRepeatedLosesNoWrite` in `volume/overlay`, `TestFoldsDoNotFillTheDisk` in `volume/overlay`
- **Cost:** None.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

A generation's directory could not be removed, and the process was killed during the next fold: zeros were served and saved.
In an outage of the store, a fold of a large generation took all free space, and then nothing could be saved.

## What caused it

A generation whose removal had failed stayed in memory without its map. Copying it again began by cutting off the only copy on the disk.
A fold frees nothing until its copy is complete, and did not ask whether that fits.

## How it was fixed

One write of the inventory ends a fold. The generation then leaves the view, and the removal of its files may fail.
All folds together take at most half of the free space. A generation that does not fit stays, and the later ones are folded into it.

## Review

A second engineer read the fold for a kill at each step, for a copy that fails halfway and later does not fit, and for readers that overlap it.
Nothing was found, and no test was added.
