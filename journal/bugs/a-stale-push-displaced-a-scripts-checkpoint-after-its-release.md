# A stale push displaced a script's checkpoint after its release

- **Bugs:** script-displaced-after-release
- **Status:** fixed
- **Tests:** `TestAScriptKeepsItsLastCheckpointOnceItHasEnded` in `internal/tenancy/retention`, `TestAScriptsCheckpointCountsAsReleasedAtTheMigration` in `internal/catalog/migrate`
- **Cost:** The release of such a hold rewrites its snapshot's row, and the migration reads every snapshot. Neither was measured.

## How it showed

A script that names no `writer` saved its VM. A stale host then opened an earlier snapshot, and published. Once the script released its hold, or rebooted, keep-last deleted its last checkpoint.
The last release's guide promised that this stays "until a writer that begins after that displaces" it.

## The fix

The catalog lacked the time at which the hold ended. The snapshot's row now has it, a copy inherits it, and only a push that began later displaces the snapshot. Old rows get the time of the migration.
A fence counts as a release, since a shard does not know whether it was for a reboot. So a fenced script's last checkpoint stays until the next push or opening.
The package's simulation had demanded the loss: it counted a snapshot as due once its hold had ended.
