# A late swap replaces a name that came back

- **Bugs:** late-swap-of-a-restored-name
- **Status:** fixed in 0.4; see the last section
- **Tests:** `TestALateSwapFromAFastClockLeavesANameThatCameBack` in `internal/tenancy/retention`
- **Found by:** The model that [unblocked such names](an-undeletion-blocked-its-names.md).

## How it shows

A caller's clock is 30 s fast. It sends a `SetName` with `expected` and no `BeginChange`, which is held up. The snapshot is deleted with its name, and undeleted. The request then arrives, and moves the name. The SDKs and the command line begin every change, so this takes the bare API.

## Why no node can tell

Take a second history, in which a caller with a right clock makes the same request 30 s later, after the undeletion. The node gets the same bytes at the same moment, in the same state. So it refuses both or executes both.

## What was tried

[Refusing both for five minutes](../../lab/alternatives/restored-names-wait/README.md) passes this test, and fails `TestANameThatCameBackCanBeSwappedAtOnce`. That false refusal needs no fault. This bug needs a fast clock and a delay, and does only what a caller asked for and got no answer to. So it was not kept.

Answering the first arrival with `unavailable` was not built. A live caller would retry, but a caller that has given up has usually sent several copies too.

Only another request helps, and `BeginChange` is that. Requiring it of every swap would end the bug, and break each program that swaps names on the bare API.

The name's row cannot help either. It could say that the name has come back, but that is so in both histories. A node could estimate the caller's clock from its other tokens, but a bare `SetName` may be its only request.
So every fix changes what a caller must send.

## In 0.4

Both are refused for five minutes, as after any other change that was begun. See [late requests](../late-requests.md).
