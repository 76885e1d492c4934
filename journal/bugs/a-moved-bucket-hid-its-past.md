# A moved bucket hid the times to which a salvage can go back

- **Status:** fixed
- **Tests:** `TestACopyOfTheBucketKeepsItsPast` in `test`
- **Cost:** A base's manifest records its time. A salvage to a time reads the manifest of each later base.
- **Found by:** A model that tested cb26539d.

## How it showed

Once the objects had new times, `backup list` hid all earlier ones. A `salvage --to` that was interrupted was refused when it was run again, in 2 of 2 runs.

## The cause

A base was dated by the listing. Only the live head corrected that, and a salvage replaces it.

## The fix

A base records its own time, and the earliest of its dates counts. A salvage judges a base that has none by the last write in its rows. `backup list` opens the keyring, and also reads the heads.

## Other options, and limits

- A time in the base's name would need no key, but would change how names are made and read.
- Without the master key, or for an older base that no head names, `backup list` still goes by the listing.
