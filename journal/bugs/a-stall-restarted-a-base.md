# On PostgreSQL, a stall of the store restarts a base

- **Bugs:** stall-restarts-a-base
- **Status:** fixed
- **Tests:** `TestAViewMayIdleThroughAStallOfTheStore` in `internal/engine/postgres`
- **Cost:** A node that freezes during a base holds up vacuum for up to 15 minutes.
- **Found by:** A model that compared the code with the stores' documents.

## How it showed

One part was refused for 35 s, and the base began again.

## What caused it

The base's transaction idles during an upload, and the database ended it after 30 s.

## How it was fixed

That transaction alone may idle for 15 minutes. With no limit, a frozen node would hold up vacuum for good.
