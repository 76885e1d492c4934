# A zone that loses the store chokes the other zone's publishes

- **Bugs:** zone-without-the-store-slows-seals
- **Status:** fixed
- **Tests:** `TestTheRationStopsNoSealsWhileTheOtherZoneLacksTheStore` in `internal/store`
- **Cost:** None.
- **Found by:** A model that tested cb26539d.

## How it showed

One of two zones lost only the store. At 30 publishes a second, 361 of 750 failed or took over 8 s.

## What caused it

With no witness in another zone, a poll must ask every peer. The ration of 20 further witnesses a second was lifted only if that zone was silent, and here it answered with errors.

## How it was fixed

A peer that has lately answered with a prompt error counts like a silent one, for the ration alone. It is still asked, and its denials still count. A late error does not lift the ration, which is there for a store that stalls.
