# `attach` forgot the VM of a lost hold

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAttachWaitsForTheVMOfAHoldThatWasLost` in `test`
- **Cost:** If an earlier run's hold was lost, or released from another machine, SIGTERM leaves the next run's hold in place until a client has read from it. `tidemark leftovers` lists it.
- **Found by:** a tester of the clients

## How it showed

An `attach` of a name was killed, and a restore of the catalog lost its hold. The next run pinned the same snapshot again, and got SIGTERM before its VM had reconnected. The name then moved, and a third run served another snapshot at the same socket.

## What caused it

A run waited for an earlier VM only if it had taken over that VM's hold. The second run had a new hold and no client, so it took the VM for gone. It released the hold, and removed the record of what the address had served.

## How it was fixed

A run also waits if that record shows an earlier run for the same target in this boot. It begins to wait only once it is listening, so a run that finds the address in use still leaves no hold.
