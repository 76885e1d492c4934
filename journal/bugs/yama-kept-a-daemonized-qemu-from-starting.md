# Yama kept a QEMU with `-daemonize` from starting

**Found by** a model that [read the data path](../breaking-the-data-path.md).

**How it showed.** In an emulated host with Debian's Linux 6.1 and `ptrace_scope` 1, a user who was not root started QEMU 7.2 through `vmm.Launch`, on a read-only memory file. With `-daemonize` it said "can't open backing store". It started without that flag, and with a scope of 0.

**Cause.** The opener reads from QEMU's memory which file it opens. Yama's permission for that belongs to one process, and a daemon is a fork.

**Fix.** With that flag, `volume qemu` runs QEMU as its child, adopts the daemon, and answers its calls until it has started. Yama lets an ancestor read. The opener then takes over, and a balloon's calls need no reading. In the same host, all four cases now start.

**Other options.** Taking any unreadable path for the memory file would be wrong for any other file that QEMU opens in that way, such as a tap device.

**Cost.** Such a command does not become QEMU, and passes no signal on while QEMU starts.

**Test.** `TestAQEMUThatGoesIntoTheBackgroundStaysADescendantWhileItStarts` in `internal/agent`. It checks the adoption, since the test machines have no Yama.
