# A fork was refused its original's template

**Found by** a model that tested cb26539d.

**How it showed.** `--fork-of` got `not_granted` for a sandbox, or a renewed volume, that still stood on another namespace's template.

**Cause.** A host may pin such a snapshot only if its first cited hold's grant names it. A sandbox's grant and a renewal name none.

**Fix.** The agent then pins the original's head layer, which the host may do anyway, and lists the original's snapshot. Letting nodes accept the snapshot of any cited grant would not have helped sandboxes.

**Cost.** Such a fork works even after the template has been deleted.

**Tests.** `TestARenewedVolumeOnAForeignTemplateCanBeForked` and `TestASandboxOnAForeignTemplateCanBeForked` in `internal/agent`.
