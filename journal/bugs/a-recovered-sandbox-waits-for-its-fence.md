# A recovered sandbox and its last boot's fence wait for each other

- **Status:** open
- **Found by:** A tester (a model).
- **Tests:** `TestARecoveredSandboxThatWasRefusedItsHoldTakesItsGrant` in `internal/agent`, marked as expected to fail

A host with grants rebooted without the journal's entry of a sandbox's hold. The volume had a synced write and no checkpoint, and its template was deleted.
The agent [does not fence its last boot](a-reboot-gave-up-a-lost-hold.md) until that volume has a hold. The only grant that gives one is for the sandbox, and gets `sandbox_taken`, because the last boot is still its writer.

That fix caused this, and stays, since its own bug lost data. Nothing is lost here: the sandbox keeps its source, and after a fence by hand the volume is saved. No fix was tried.
