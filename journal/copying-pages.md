# Copying a VM's pages into its volume

A capture wrote each run of changed pages as a guest's write is: one call to read it, and seven to write its data, its checksums and its marks. `overlay.Writer.Copy` now reads 512 KiB of runs with one call, and computes their checksums before it takes the file's lock. Nothing points to a block that is not marked yet, so each run takes two calls, and one change of the map makes the batch appear.
