# A pin that a proxy has repeated can leave a hold

- **Status:** open
- **Found by:** A model that read [the journal of overload](../overload.md#limits).
- **Tests:** `TestAPinThatAProxyHasRepeatedLeavesNoHold` in `client`, marked as expected to fail

## How it showed

A pin is granted, but a proxy loses the reply and repeats the request by itself. The node turns that repeat away, and every retry until the caller gives up. The hold then stays until it is released by hand, or its host is fenced.

The test shows it with the real Go SDK and mock nodes. It was not run with a real proxy and an overloaded node. It takes a proxy that reads requests, which a cluster with TLS does not allow.

## Cause

`turned_away` says that one try has had no effect. `grant` in `client` takes that for all that became of its request, and so does not repeat and release an abandoned pin whose every answer had that cause.

## Why it is open

No fix was built.

| Option | Why not |
|---|---|
| Repeat or cancel every abandoned pin | An overload abandons tens of thousands. Leaving those out is part of [what ended its collapse](../overload.md), and the repeats of fewer [have kept other hosts out for a minute](../cancelling-pins.md). That is worse than this leak. |
| The node looks up the token before it turns a call away | The door exists to refuse a call before its request is read. |
| The SDK looks for `Via` in the reply | A proxy need not send it. |
| The refusal says whether it came by the SDK's own connection | It needs a change of protocol. |
