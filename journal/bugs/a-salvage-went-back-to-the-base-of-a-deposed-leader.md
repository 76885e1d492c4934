# A salvage went back to the base of a deposed leader

- **Bugs:** unnamed-lineage
- **Status:** fixed
- **Tests:** `TestASalvagePassesOverALineageThatNoHeadHasNamed` in `internal/shipper`
- **Cost:** A damaged log may be replayed once more.

## How it showed

A leader with a hole in its log uploaded the base of a new lineage, and died. Its successor went on in the old lineage. Only the head showed that, so a salvage that was repeated or undone, or had no head, lost all since that base.

## The fix

Unless the highest lineage is whole, the one before it is read too. Within one cluster, the later position wins.
