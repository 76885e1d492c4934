# A store that stopped checking checksums was believed

**Found by** a model that tested cb26539d. [The journal](../real-stores.md#checksums-that-nobody-has-checked) had admitted it.

**How it showed.** A mock store began to take any bytes, and to report the declared checksum. 70 s later a layer with wrong bytes was published.

**Cause.** A node tested that only every half hour.

**Fix.** A seal goes by a checksum only if a probe that began after the seal arrived has been refused. The probe runs beside the HEADs, one at a time for each bucket.
If it fails or takes over a second, the seal reads the layer's bytes instead.

**Options.** Probing every few seconds only narrows the window. Reading every new layer sends all bytes through the nodes.

**Cost.** One refused PUT of 8 bytes for a seal that comes alone. A busy node makes one for each round trip to the store, which is 50 a second at 20 ms, and never over 100.
A seal may wait for the rest of one probe and all of the next.

**What is left.** A store in which only some servers have stopped checking is found by chance, at the first probe that one of them gets.

**Test.** `TestAStoreThatStopsCheckingChecksumsSealsNothingWrong` in `test`.
