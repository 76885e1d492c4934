# Restarting attach gave the guest I/O errors

- **Bugs:** V8
- **Status:** fixed
- **Tests:** `TestAReadThatAShutdownEndsIsNotAnswered` in `internal/agent/nbd`, `TestAReadThatHearsOfAShutdownFirstIsNotAnswered` in `internal/agent/nbd`
- **Cost:** None.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

Reads that were waiting for the store got `EIO` when `attach` was stopped, in 8 of 30 restarts.

## What caused it

The reply to a cancelled read raced with the closing of its socket.

## How it was fixed

A read that fails after the server has begun to stop gets no reply. The client repeats it after it has reconnected.

## Review

A second engineer found a narrower form of the same race. The server asked a context of its own, which ends a moment after the one that cancels the read.
It now asks its caller's.
