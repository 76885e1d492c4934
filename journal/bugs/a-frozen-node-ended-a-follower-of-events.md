# A frozen node ended a follower of events

- **Status:** fixed
- **Tests:** `TestEventsPassASilentNode` in `test/sdk`
- **Cost:** In Python, a thread for each long call.
- **Found by:** A model that tested cb26539d.

## How it showed

With one of three nodes frozen, 5 and 11 of 20 followers gave up.

## What caused it

A long call gave its one try the whole timeout.

## How it was fixed

In Python and TypeScript, each long call probes its node every 2 s, and moves on if a probe gets no answer in that time.
