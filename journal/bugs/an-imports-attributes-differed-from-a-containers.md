# An import's attributes differed from a container's

**Found by** a model that read containerd's unpacker beside ours at cb26539d.

**How it showed.** An entry `./` made `/` mode 0700. A hard link's owner, mode and time were ignored. `trusted.overlay.*` reached the guest.

**Cause.** We followed the specification, which allows two of these, while images are tested only as containers.

**Fix.** The root's entry is ignored, a link's header applies, and the overlay's marks are dropped. We compared with the source of containerd 2.1.4, and did not run it.
Two differences stay. Other `trusted.*` attributes are kept, as the guide promises. If a link's header has extended attributes, they replace the file's, where containerd adds them.

**Cost.** New imports share no layers with earlier ones, since a stage's bytes changed.

**Test.** `TestAttributesAreThoseThatAContainerSees` in `internal/image`.
