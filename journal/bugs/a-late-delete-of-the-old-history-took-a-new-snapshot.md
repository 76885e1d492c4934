# A late DELETE of the old history took a new snapshot's root

- **Bugs:** C5
- **Status:** fixed
- **Tests:** `TestARestoredCatalogGrantsNothingOnALayerThatIsBeingDeleted` in `test`, `TestACopyIsNotGrantedWhileADeleteOfItsLayerHasNoAnswer` in `test`, `TestAFalse404DoesNotHideThatALayerIsBeingDeleted` in `test`, `TestARestoreWaitsForTheDeletesOfThePreviousVersion` in `test`, `TestACopyOutlastsADeleteThatTheNetworkRepeats` in `test`, `TestADeletedLayerIsListedWhileItsDeleteCanBeRepeated` in `internal/collector`
- **Cost:** A shard that deletes makes one more GET and PUT a second, of up to 25,000 more entries and for 20 minutes more, and deletes at most 8,192 layers for each write of its record; a restore gives up the layers whose deletion had begun, even if their objects are still there; a restore of the previous version's cluster waits 20 minutes.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

A snapshot was deleted after the backup, and its DELETE was still on its way when the catalog was lost. The restored catalog found the object, and confirmed a fork. Then the DELETE arrived.

## What caused it

A late DELETE is harmless only because a condemned layer never becomes usable again, and that is true only within one history. A restore, a forced start or a takeover brings the layer back.

## How it was fixed

Each shard keeps a list in the bucket, `deleting/N`. It puts a layer there, then writes its ownership record, and only then deletes the layer. A history that takes over replaces the record,
and reads the list before its scan. So it learns of every layer that the old history may still delete, even if that one is only frozen. It marks those as missing, with a flag that no look
at the object clears, and leaves the dropping to `gc accept-loss`.

A layer leaves the list only when its object is known to be gone, or when it is alive in a history that has recovered and deletes. So the list outlasts a second restore.
It is an object of its own, because the record is written for every answer, and is shown to operators.

At first a listed layer whose object seemed gone was missing in the usual way. So a repeated DELETE could take a copy that was put back, and a false 404 hid the danger.
Now every listed layer gets the flag. A deleted layer also stays listed for 20 minutes, longer than a signature lasts.
An operator who has a copy loses nothing: removing the list says that the old history is off, and the copy then counts.

A cluster of the previous version kept no list. So `backup restore` refuses its backup until 20 minutes after its last ownership record.
A burst of deletions, and a leader that is frozen before it signs, were [fixed later](a-repeated-delete-takes-a-copy-that-was-put-back.md).

## Limits

The list holds 100,000 layers. If the DELETEs of that many keep failing, the shard's other deletions are late until the store is mended.

## Review

A second engineer read the list against takeovers, pauses and second recoveries. The simulation showed that a layer which was put back after one recovery stayed on the list, so that
a second recovery gave it up with whatever had been built on it. Such a layer now counts again only after the list has been removed.

A third engineer reran the first reproduction and the restore of the previous version's backup, which both pass. Layers whose DELETEs were answered left the list at once, and now stay too.

`TestAFalse404DoesNotHideThatALayerIsBeingDeleted` once ran out of its command's minute. Its store denied the object but listed it, and a node rightly asks for 5 s before it believes such a denial.
The recovery and `fsck` did that eleven times in a row. The store now leaves the object out of its listing too, which is the worse lie. The test's limits and assertions are unchanged.
A fourth engineer checked that change. The test fails if `ReportDoomed` does nothing, and also if it passes over a layer that already seems gone, which is the fault that the test was written for.
