# No server started without its cache

- **Bugs:** A12
- **Status:** fixed
- **Tests:** `TestAServerStartsWithoutItsCache`, `TestTheServerStaysIfItsSuccessorCannotReadTheClusterFile` in `internal/agent`, `TestAHungCheckOfTheSuccessorStopsNoRestart` in `internal/agent`
- **Cost:** `SIGHUP` no longer replaces the server with a program from before this fix.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

The cache's disk failed, and the server was then replaced. Each new server exited at once, so every VM hung and nothing gave a status.

## What caused it

Opening the cache failed if its directory could not be made. An unreadable credential or cluster file had the same effect, because the supervisor tried the new program only with `--help`.

## How it was fixed

The cache opens without its directory, and the agent reports `agent_cache_unwritable`. Before an upgrade, the supervisor has the new program read all its settings.

## Limits

A server that crashes while its credential or cluster file is unreadable has no successor until the file is back. The log says why. VMs wait meanwhile, and lose no write.

## Review

A second engineer found that the fix had caused a hang. The supervisor waited for the new program's check, which now reads files, so while one of those hung it restarted no server that died.
The check now runs beside the supervisor's loop.
