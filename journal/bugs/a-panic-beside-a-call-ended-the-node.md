# A panic in one of several calls that run side by side ends the node

- **Bugs:** DL12
- **Status:** fixed
- **Tests:** `TestAPanicInOneOfSeveralCallsComesToTheirCaller` in `internal/base/task`
- **Cost:** None.
- **Found by:** A model that read the code.

## How it showed

Only in a unit test, whose process ended. No input is known that causes such a panic.

## What caused it

A node recovers from a panic in a request or a task, because a retry would end the next node too. But `task.SideBySide` started goroutines that nothing recovered.

## How it was fixed

It carries the panic to its caller with `panics.Relay`, as the store's parallel requests do.
