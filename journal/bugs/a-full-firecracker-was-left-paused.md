# A Firecracker with ten clients was left paused, and could not be saved again

**Found by** a tester (a model), with Firecracker 1.16.2, while reviewing [the fix for the owner's pause](a-checkpoint-undoes-the-owners-pause.md).

**How it showed.** Ten clients connected during a checkpoint's pause, and the agent's server was killed. The VM stayed paused after the clients had left. The next checkpoint resumed it, but that one and the one after were refused: "its snapshots may have old registers". That happened in 4 of 6 runs, and in none of 5 with the fix.

**Cause.** Firecracker takes ten connections. It answers the next with status 503 and closes it, without reading the request. The new server took that for a refused resume, so it noted the processors as [out of step](a-stalled-firecracker-saved-old-registers.md), which lasts as long as the process. If the close came before the request, the error was `EPIPE`, which the agent takes for a VMM that has exited.

**Fix.** Status 503 is an error of its own, and is read after `EPIPE` too. A resume is repeated until Firecracker has room, for up to five minutes. After that, the next checkpoint resumes the VM.
Other calls still fail at once. Waiting there would only delay the error for an owner who keeps ten connections open.

**Cost.** None.

**Test.** `TestAFirecrackerWithTooManyClientsIsResumedAndCanStillBeSaved` in `internal/agent/firecracker`.
