# The fence agent powered off a machine that had booted again

- **Bugs:** C7
- **Status:** fixed
- **Tests:** `TestTheAgentSparesAMachineThatLivesUnderAnotherName` in `internal/hosts`
- **Cost:** A suspect whose machine lives on under another name now waits for that machine or for an operator to fence it.
- **Found by:** The reviewers of 1d1ce3a.

## How it showed

The holder of an old boot was a suspect, and the new boot held a chain as `HOST/cli`. The fence agent was run for the machine, and would have ended its VMs.

## What caused it

`registry.Fenceable` looked for other lives only among the holders with exactly the suspect's name.

## How it was fixed

It now looks at all the machine's holders. Any that sends heartbeats spares the machine, and so does a newer one from another boot. A silent holder of the same boot does not, or a dead host that had once run a command would never be fenced. `TestTheAgentsFenceEndsTheCommandsOfThatBootToo` had expected the bug, and that part of it is reversed in the new test.

## Review

A second engineer read the rule and found no fault. The changed test no longer shows that a fence spares the commands of another boot, but a case of the new test does.
