# A passing doubt became a final refusal

- **Bugs:** K5, F5, F6, F4, F7
- **Status:** fixed
- **Tests:** `TestADenialIsBelievedOnlyOnceItIsConfirmed` in `internal/store`, `TestAFalse404FailsNoPush`, `TestAPublishOutlastsAStoreThatLags`, `TestOneFalse404FailsNoSquash`, `TestASquashOutlastsAStoreThatLags`, `TestOneFalse404RaisesNoAlarm`, `TestANewRootKeyAndAFailoverFailNoSquash` and `TestPruneWaitsThroughAnOutageOfTheStore` in `test`
- **Cost:** A true 404 takes a listing, a second request and 0.1 s more, or 5 s if the bucket still lists the object.
- **Found by:** Our own earlier notes, from which the reviewers of 1d1ce3a listed it.

## How it showed

One false 404 from the store refused a publish or a squash for good, or raised the alarm for lost data. A leader that had
not yet read a new root key said that a snapshot could not be decrypted. After 20 s of errors from the store, `prune` exited with 2.

## What caused it

Each place took one answer, or its own ignorance, for proof. Torture's checker excused the first case.

## How it was fixed

`Layers.confirmDenial` is below sealing, the scrub, the bucket scan and the check of a copy. After a 404 it lists the key and asks again:
once more if the listing lacks the object, and for 5 s if it has it. A denied HEAD gives no verdict at all while the listing shows the
object as less than ten minutes old, so the caller repeats its token. For sealing, nor does a denied GET. Only a recovery believes the first 404, because it raises no alarm and keeps looking.

A store that lags denies the object and omits it from the listing. Only the uploader knows better, and [now says so](a-store-that-hid-an-upload-got-it-refused.md).

An unknown root key counts as lost only after a read of the bucket's keyring that began after the key was first wanted.
An unreadable layer makes `prune` wait. Torture's checker no longer excuses `layer_not_sealed` after a false 404.

## Review

A second engineer let the store deny a new, listed object for more than 5 s. That still refused a squash for good, and also a seal on a store that keeps no checksums, and both are fixed.
Torture's proxy had never denied a node's HEAD. It now does, and a run of 60 s on each engine, with denials and kills, broke no promise. The handling of root keys was only read.
