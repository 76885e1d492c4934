# The SDKs gave up on the prune of a large namespace

- **Bugs:** the-sdks-gave-up-on-a-long-prune
- **Status:** fixed
- **Tests:** `TestAPruneOutlastsTheListingOfALargeNamespace` in `test/sdk`
- **Cost:** With no timeout set, such a call to a cluster that is down fails after 90 s, and not 30.
- **Found by:** A model that read the code.

## How it showed

Behind a proxy that held each `Prune` for 40 s, both SDKs gave `unavailable`. No real namespace of that size was tried.

## The cause

A node lists for up to 40 s before it answers, and the SDKs gave every call 30 s.

## The fix

A call that reads a whole namespace gets 90 s, unless the program has set a timeout. Probes still find a stuck node within seconds. A shorter listing would have made more prunes incomplete.
