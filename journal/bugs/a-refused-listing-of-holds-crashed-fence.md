# A refused listing of holds crashed `fence` and `holds`

- **Status:** fixed
- **Tests:** `TestARefusedListingOfHoldsYieldsOnlyItsError` in `client`
- **Cost:** None.
- **Found by:** A model that tested this round's fixes.

## How it showed

`tidemark holds` panicked on any error of its listing. `fence HOLDER` did too, and fenced nobody: for an admin while any shard was down, and for a scheduler's key always. An earlier fix had caused this, so cb26539d does not have it.

## What caused it

`Host.HoldPages` returned its nil page beside the error, and `pages` yields items before their error.

## How it was fixed

`HoldPages` returns no page with an error. `pages` keeps its order, because `PruneEach` reports the deletions that came before an error that way. Every other listing takes its items from a getter, which gives none for a nil page, and `Events` and `pagesAhead` yield a page and its error together.
