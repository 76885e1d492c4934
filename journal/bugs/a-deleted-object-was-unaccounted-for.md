# A deleted object was reported as unaccounted for

- **Bugs:** a-deleted-object-was-unaccounted-for
- **Status:** fixed
- **Tests:** `TestAnObjectThatWentAfterItsListingIsNotUnaccountedFor` in `internal/collector`
- **Cost:** Eight listings for an object that has no row, and whose HEAD fails.
- **Found by:** The simulation, with 7,500 schedules of salvages.

## How it showed

At 73b2118f, `TestSalvages -seed 3153` kept the finding of an object that `gc accept-loss` had deleted.

## The cause

If only one object's HEAD failed, the scan believed its listing. That listing was older than the object's deletion, and its tombstone had expired meanwhile.

## The fix

The scan lists that object again. Ignoring it would have hidden a real object whose HEAD always fails. The fix changes the seed's schedule, so its passing shows little; the unit test forces the order.
