# A pin with a large reply could be forgotten in an overload

- **Bugs:** large-reply-turned-away
- **Status:** fixed
- **Tests:** `TestACallWhoseReplyWasTooLargeDoesNotCountAsTurnedAway` in `internal/transport/mux`
- **Cost:** None.

## How it showed

A reply was too large for the multiplexed connection, and its repeat over HTTP was turned away. The SDK took the pin to have had no effect, so a caller that gave up left its hold for ever.

## The fix

That refusal is passed on as a plain overload.
