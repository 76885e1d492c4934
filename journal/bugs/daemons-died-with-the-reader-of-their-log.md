# Daemons died with the reader of their log

- **Bugs:** A11
- **Status:** fixed
- **Tests:** `TestVMsOutliveTheReaderOfTheAgentsLog` in `internal/agent`
- **Cost:** None.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

The agent ran as `tidemark agent 2>&1 | logger`, and `logger` ended. The next warning killed the server, reporting that killed the supervisor, and every VM lost its files.

## What caused it

Go ends a process that writes to a closed pipe on standard output or standard error, unless it handles `SIGPIPE`.

## How it was fixed

Every command that runs as a daemon handles the signal: `agent`, `attach`, `serve`, `store`, `up` and `heartbeat`. What they log after that is lost.

## Review

A second engineer ran `up` and a node by hand, with both outputs on a pipe that had no reader. Both lived, and a push succeeded. `attach` was only read.
