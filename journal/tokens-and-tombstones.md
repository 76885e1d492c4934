# Tokens and tombstones

## The problem

A pin may be retried 90 s late, after its hold was released and its layer condemned. It must not be
granted twice, or get two different answers. At 8,000 requests a second, records cannot be kept for ever.

## Options

| Option | Why not |
|---|---|
| Drop records after a time, and run unknown tokens as new (Stripe) | A late retry is executed again: `core/expireByWindow` in `lab/model/`, in four steps. |
| Sequence numbers for each client (RIFL) | Needs client state that survives a crash, and curl cannot do it. |
| **The token carries its time, and each shard has a horizon** | |

A token below the horizon that has no record is refused, so dropping its record is safe. UUIDv7 also
makes records sort by age, so expiry is a cursor that passes each record once. A record whose hold or
snapshot still lives is skipped, and goes in the decision that ends that thing.

`presign` is left out of the fingerprint on purpose. A hold can outlive any URL, and repeating the
pin is then the way to fresh ones, or to learn that the holder was fenced.

## A flaw in the first design: the horizon never caught up

The rule was "the horizon advances no faster than monotonic time", so that a clock that jumps to next
year cannot expire everyone's tokens. But a new arbiter cannot know how long there was none. So every
failover adds to the lag, and nothing ever takes from it. After a week switched off, records and
tombstones would be kept for a week and an hour, for ever: 4.8 billion records at 8,000 a second.
This was seen while writing `AdvanceHorizon`, not in a test.

- *Trust the wall clock at start-up.* One wild clock then locks everyone out. The model catches it.
- *Ask the callers.* Each new token is a witness to the time. After a full window, the horizon may
  jump to what the wall clock and the *earliest* witness of that window agree on. Chosen.

My first version used the oldest token as it stood. Modelling showed that under steady traffic that
token is itself a window old, so the lag settled at two windows; witnesses are now aged by monotonic
time. It also confirmed that a link's token must not be a witness, since it comes from a node's clock.

What is left: if an arbiter's clock *and* every caller that it serves for a whole window are ahead
together, the horizon follows them. Nothing is executed twice even then. `lab/model/README.md` describes
the model, and `testdata/scripts/horizon` has the scenario.

A clock that falls *behind* would make every token look like the future. So "the present" for that
check is the later of the wall clock and the horizon plus the window plus the arbiter's uptime.

## Tombstones

Serials are never reused, so "issued, and no row" could stand for "deleted" at no cost. We keep real
tombstones for one window all the same: serials have gaps, and `GetLayer` should say what a layer was.
They are due by the horizon and not the wall clock, and one row lists all those of one batch.
