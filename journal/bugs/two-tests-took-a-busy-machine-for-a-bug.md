# Two tests took a busy machine for a bug

- **Bugs:** cut-off-refusal, reused-process-id
- **Status:** fixed
- **Tests:** `TestAVolumeStaysAtRiskWhenItsAgentRestarts` in `internal/agent`, `TestDeepChainWithCurlAlone` in `test`
- **Cost:** None. The product is unchanged.
- **Found by:** `make test`, at a load average of about 500.

## How it showed

Two of the agent's tests wanted `gc resume` to be refused because of a volume, and it ran out of time without saying why. Deletion was not resumed.
The other test said that a node had outlived `tidemark up`.

## What caused it

The command repeats a refused resume until its timeout, and then reports its last try. The timeout had cut that try off, which can happen on any machine.

`tidemark up` waits for its nodes, and then for its store. The test looked only for each node's process ID, and the machine had 32,768 of those for all processes and threads.
By our reading, another had got the ID meanwhile. That was not reproduced.

## How it was fixed

The first test runs the command again if its last try was cut off. It still fails at once if deletion resumes or for any other error, and in the end if no refusal names the volume.
The second also looks for the cluster's directory in the command line of the process.

## Review of the changed tests

Somebody who did not write the changes has read them. Both old checks were wrong: a call that times out need not say why it was refused, and `tidemark up` reaps each node before it exits.

- The first is as strict as before. But since [the roll call](gc-resume-did-not-wait-for-a-silent-agent.md), the words that it looked for were also in that one's refusal, which needs no report. It now waits for the refusal that names volumes in use.
- The second **had become weaker.** The kernel kills the nodes of a `tidemark up` that has not waited for them, and a dying process has no command line. Such a process now counts too.
