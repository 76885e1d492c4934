# Two opens with no token share a volume

- **Bugs:** two-tokenless-opens
- **Status:** open
- **Tests:** `TestTwoOpensWithNoTokenShareNoVolume` in `internal/agent`
- **Cost:** A wrong answer, but only to an older SDK or a caller of the API that sends no token.

## How it showed

Two jobs open one volume name with the same fields and no token, before either has written. Both succeed, and they then write to the same files.

## What caused it

The second job sends the same bytes as a repeat of the first, and [the volume is still fresh](a-new-open-was-taken-for-a-repeat.md). The repeat must succeed, since every call of the agent is safe
to repeat, and the second job must be refused. The agent cannot tell them apart. Nor would the caller's process ID, since one process may run both jobs, and a repeat may come from a new one.

## How it could be fixed

Callers end it by sending a token, as the SDKs and the command line do. The agent could only refuse every repeat that has none.
