# Another reader made `attach` forget its VM

**Found by** a model that tested cb26539d.

**How it showed.** `attach` was restarted twice with SIGTERM under an idle QEMU, which reconnects only when it reads. `qemu-img info` ran in between. The VM then got the bytes of the snapshot to which the name had moved, and its own layer was deleted.

**Cause.** After it had taken over a hold, `attach` took anybody's read for the VM's return.

**Fix.** NBD does not tell clients apart, so SIGTERM never ends a hold that was taken over.

**Cost.** Such a hold stays until Ctrl-C, `tidemark release` or a fence. `tidemark leftovers` lists it.

**Test.** `attachTerminated`, of `TestAttach` in `test`.
