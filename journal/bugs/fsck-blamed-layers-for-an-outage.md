# fsck blamed layers for an outage

In the promise check's `upgrade`, with seed 68, the store was dead for 7 s in the middle of an `fsck`. That exited with 5, and said that 64 layers could not be read. Two later runs were clean.
Its sample gave each layer ten quick tries, and never asked whether the store answered at all. It now asks before and after a layer's last try, and answers `unavailable` if the store does not.
