# Renewals filled the quota of uploads

**Found by** a model that tested cb26539d.

**How it showed.** Four volumes were renewed under a limit of four open uploads. All 12 checkpoints then got `quota_exceeded`.

**Cause.** A renewal's hold is on an empty layer that is never sealed. Only a checkpoint ends it, and that needs an upload of its own.

**Fix.** One empty root under a grant's terms is charged only to its host, whose limit still bounds such rows. A flag in the layer's row says so, so the layers that an earlier version has charged are uncharged as before.
Exempting every empty layer would have needed a migration of the balances. A hold with no layer would have changed every rule about holds.

**Cost.** A new flag in row format 12. A host's own limit on uploads, 20,000 by default, must stay above its number of volumes.

**Tests.** `TestRenewalsAreNoOpenUploads` in `internal/agent`.
