# One unreadable object stopped a recovery

- **Bugs:** C10
- **Status:** fixed
- **Tests:** `TestOneUnreadableObjectDoesNotStopARestore` in `test`
- **Cost:** None.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

After a restore, the store answered every request for one object with status 500. No shard granted anything, and no command could give the layer up.

## What caused it

The recovery repeated its question until it got a clear answer. So did the bucket scan, if the listing lacked the object.

## How it was fixed

A failed try counts against a layer only if the store answers a request beside it (`Layers.Responds`). After ten, a recovery records the layer as
missing, which clears if it comes back. The bucket scan passes over it, and `fsck` names it.

## Review

A second engineer read how tries are counted, looking for an outage that would count against a layer or let `gc accept-loss` give it up, and found none.
