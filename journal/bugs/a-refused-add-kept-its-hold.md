# An add that was refused after its link was lost kept its hold

- **Status:** fixed
- **Tests:** `TestAnAddThatIsRefusedAfterItsLinkWasLostLeavesNoHold` in `internal/shard`
- **Cost:** None.

## How it showed

A model found it with seed 510 of the simulation's `TestRecoveries`, after [the lease](deposed-nodes-went-on-answering.md) had changed what each seed does.
A ticket holder's `AddLayers` was granted on a tentative link, and its reply was lost. The parent's shard then lost the link's pin. Nobody had a receipt, so the doubt ended, and the parent was deleted.
The retry got `layer_condemned`, and the hold stayed for ever.

## The cause

A retry repeats its link's pin (L1). If the parent had gone, it was refused, but its token's record still said that it was granted. A caller who is refused releases nothing.

## The fix

That decision now ends the hold, and records the refusal under the token. Layers on such a link can never be sealed (L2), so nobody loses anything by it.
Ending the hold alone would have given one token two results: a refusal, and then a released hold.
