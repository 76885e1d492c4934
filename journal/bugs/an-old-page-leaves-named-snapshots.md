# A page from an older node leaves named snapshots

- **Status:** open
- **Tests:** `TestAPageOfTheLastReleaseDeletesANamedSnapshot` in `test`
- **Cost:** Nothing is lost, and a second deletion removes them.
- **Found by:** A model that tested this round's fixes.

## How it showed

A node of cb26539d made a page of a deletion, and an upgraded node carried it out. A snapshot with a name stayed, and was listed as `changed`.

## What caused it

A page now says which names each snapshot had when it was found, and deletes no others. An older page says nothing, which looks the same as having had none.

## Why it is open

Telling the two apart needs a new field in the page. Even then, the node could not know which names the snapshot had. Deleting whatever names it has now would let a late page delete a snapshot that somebody has named since, which is worse. Refusing the page would end the whole deletion.
