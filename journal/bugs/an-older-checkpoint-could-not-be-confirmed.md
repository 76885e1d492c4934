# Under grants, a checkpoint by the previous version could not be confirmed after a reboot or a fence

- **Status:** fixed
- **Found by:** A tester (a model).
- **Tests:** `TestARebootDropsASavedVolumeThatHasNoReceiptWhereHostsNeedGrants` in `internal/agent`
- **Cost:** A server that finds such a volume reads its journal once more.

## How it showed

After an upgrade and a reboot, a saved volume stayed with a warning. If the host had been fenced, `close` failed with `not_granted`.

## Cause

A host without holds can ask about a snapshot only by repeating its publish, and cb26539d's record does not have that request.

## Fix

Adoption takes the request from the journal's entry for the volume's hold. If that hold had been replaced, the entry has none. The volume is then asked about again under its new holds, which after a fence takes a new grant.

| Option, not built | Why it lost |
|---|---|
| Take a refusal to answer for a yes | The volume may have the only copy. |
