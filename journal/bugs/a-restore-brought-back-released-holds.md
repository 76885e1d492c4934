# A restore brought back holds that nobody would release

- **Bugs:** K62, A20
- **Status:** fixed
- **Tests:** `TestAnAgentReleasesTheHoldsThatARestoreBringsBack`, `TestAGrantStaysUsedWhenItsHoldComesBack` and `TestAHostThatIsOffDuringARestoreFencesItsEarlierLife` in `internal/agent`
- **Cost:** An agent keeps the IDs of released holds on disk, and lists its holds every four minutes.
- **Found by:** Our own earlier notes, from which the reviewers of 1d1ce3a listed it.

## How it showed

A volume was closed after the backup, or its host rebooted across the restore. Its hold was back afterwards, kept its layers for good, and nothing reported it.

## What caused it

The agent forgot a hold once it had released it. And it looked for its earlier life by the holder's ID, which a restore changes, and took finding nothing for the end of that life.

## How it was fixed

The agent writes down each hold before it releases it (`volume/released.go`). After it has registered again, and at each check of its holds, it releases those that are back. That covers forced starts too. It does not release a hold merely because no record names it, since two agents can share a holder.

An earlier life is now found by its boot ID too. A catalog that has gone back watches nobody, so the agent gives a life that is still running twelve heartbeats to show itself, and then fences it, if it ran on this hardware.

A grant that is used a second time can get its old hold, if the catalog has brought that back. The agent refuses such a hold with `not_granted`, since it is about to release it.

## Limits

A restore undoes a fence that was made after the backup, like any other change since then, so the operator must repeat it.

## Review

A second engineer checked, by reading, that a remembered ID cannot name a new hold: a restore or a forced start claims a new block of serials first, and repositories begin at different blocks. A grant that is used again after the catalog has lost its hold's release would get the old ID. A third engineer showed that after a forced start: a new volume got a hold which the agent would then have released. That is fixed.

A later review showed that [a hold whose release has been forgotten](an-agent-forgets-its-oldest-releases.md) still leaked. That is fixed too.
