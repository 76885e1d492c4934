# A rule deleted the checkpoints of a sandbox that was in the trash

- **Status:** fixed
- **Tests:** `TestASandboxComesBackWithAllItsCheckpoints`, `TestSnapshotsLastAsLongAsAModelSays` in `internal/tenancy/retention`
- **Cost:** Those checkpoints stay longer. The row of an undeleted sandbox has two more fields.
- **Found by:** A model that tested cb26539d.

## How it showed

After `rm acme/box --trash-for 7d`, a rule deleted all but the head for good. The sandbox came back without them.

## What caused it

Rules, `prune` and expiries spared only the head.

## How it was fixed

[`Lifespan`](in-favour-of-trusted-a-doomed-checkpoint.md) spares every checkpoint of a deleted sandbox. The sandbox records when it was undeleted, and at which sequence, so those checkpoints get the same hour as an undeleted snapshot. A squash's copy now keeps that hour too.

## Options, wrong guesses and limits

Sparing all checkpoints for that hour needs one field less, but a sandbox that saves often would fill its quota.
