# PgBouncer refused every connection

- **Status:** fixed
- **Tests:** `TestANodeSendsOnlyStartupParametersThatPgBouncerAccepts` in `internal/engine/postgres`
- **Cost:** One round trip for each connection.
- **Found by:** A model that tested cb26539d.

## How it showed

The node logged "unsupported startup parameter" for ever.

## What caused it

The session's settings went into the startup packet.

## How it was fixed

They are set after connecting.
