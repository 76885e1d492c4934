# A QEMU that failed to start blocked suspend

**Found by** a model that tested cb26539d with QEMU 7.2 and Firecracker 1.16.2.

**How it showed.** After `volume qemu` with a wrong argument, suspend refused the untouched sandbox. Its advice, `--no-vm`, made a head without the VM.

**Cause.** The agent knew only that a QEMU had been prepared. One that never started looked like one that had run and crashed.

**Fix.** The mount notes the first read of the saved state. With no read, suspend answers with the head that was opened. The socket could not tell, since QEMU makes it before it checks its devices. Nor could an open, since `volume qemu` opens the state for an old QEMU.

**Cost.** Each read of a file compares its name.

**Test.** `TestAQEMUThatFailedToStartDoesNotBlockASuspension` in `internal/agent`.
