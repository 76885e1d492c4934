# A salvage left a writer with no volume

**Found by** a model that tested cb26539d.

**How it showed.** A damaged log lost a close. The sandbox had its old writer again, and other hosts got `sandbox_taken`.

**Cause.** The agent remembered the holds that it had released, but not the places that it had freed.

**Fix.** It remembers both for one boot, and frees the places again once its holder has a new ID. Listing the holder's sandboxes was rejected, since a host that needs grants may not.

**Cost.** One line on the disk for each close. After a salvage, and at each later start in that boot, one call in the background for each earlier close.

**Tests.** `TestAnAgentGivesUpAPlaceThatASalvageBroughtBack` in `internal/agent`.
