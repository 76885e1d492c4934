# A checkpoint undoes a pause that comes during its own

**Found by** a model that tested cb26539d with Firecracker 1.16.2. **Open.**

**How it shows.** The owner pauses a VM while a scheduled checkpoint has it paused. That succeeds, and the checkpoint then resumes the VM. Nothing is lost, since `--last` refuses a VM that runs.

**Cause.** Neither Firecracker nor QEMU counts pauses.

**What was tried.** Firecracker serves the requests of one write before any others. With the pause, the snapshot and the resume in one write, none of 255 other requests came in between, in 200 captures.
But the snapshot is then asked for even if the pause has failed. After a processor had stalled through one such capture, five of five later ones succeeded with [the registers of the one before](a-stalled-firecracker-saved-old-registers.md). So it was not built into the agent.
The agent now refuses such a Firecracker, which may make this safe. It would serve only tracked captures, since the others have work to do between the requests.

One write would also leave a gap. Its resume is sent before the agent can know whether the owner's pause came just after the agent's last look.
A pause through the agent would close that, but is a new call that owners would have to use.

Counting how often the processors' threads wake would only narrow the race, and a signal would leave the VM paused for good.

**Test.** `TestTheOwnersPauseDuringACaptureIsKept` in `internal/agent`, which is expected to fail.
