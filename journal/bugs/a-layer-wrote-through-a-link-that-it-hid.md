# A layer wrote through a link that it hid

**Found by** a model that tested the command line at cb26539d.

**How it showed.** A lower layer had `a/b -> /etc`. With `a/b/passwd` before `a/.wh..wh..opq`, the import overwrote `/etc/passwd`.

**Cause.** Whiteouts apply first, but a layer is unpacked in one pass.

**Fix.** A layer notes each lower link that it follows, and is refused if it removes one. Applying the whiteouts first would take two passes over every layer. By its source, containerd's plain unpacker also works in order, and so would overwrite the file.

**Cost.** Such a layer must be packed again.

**Test.** `TestALayerCannotUseALinkThatItHides` in `internal/image`.
