# A saved volume stayed for good if a shard was away while its host booted

- **Status:** fixed
- **Found by:** A tester (a model).
- **Tests:** `TestASavedVolumeIsDroppedOnceTheCatalogAnswersAfterAReboot` in `internal/agent`
- **Cost:** The catalog is asked every ten seconds about each volume whose checkpoint is unconfirmed or gone.

## How it showed

A shard was away for 30 s of a reboot. Ten saved volumes then said that their checkpoints might be gone, blocked their names, and held a deleted tenant's layers.

## Cause

The catalog was asked only once. Silence rightly kept the volumes, but nothing asked again.

## Fix

The agent repeats the boot's own question, citing the volume's new holds, and closes the volume once the answer is yes. A volume that has lost writes, or may have lost stores in a mapping, stays listed as after any reboot.

| Option, not built | Why it lost |
|---|---|
| Wait longer, or for each volume | Any limit can be passed, and the agent serves nothing meanwhile. |
