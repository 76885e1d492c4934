# An earlier boot's suspect powered off a living host

- **Status:** fixed
- **Tests:** `TestAnEarlierBootsSuspectDoesNotShortenTheWaitForItsMachine` in `internal/hosts`
- **Cost:** None.
- **Found by:** A model that tested cb26539d.

## How it showed

A host rebooted with an empty state directory, so its earlier holder stayed a suspect. Later its agent stood still. The fence agent ran after 7 s, although `after` was 40 s.

## What caused it

The fence agent acts on a machine, but only one holder's silence was compared with `after`. The others shielded the machine only until they were suspects.

## How it was fixed

`registry.Fenceable` asks the same question of every watched holder of the machine, in one decision.
