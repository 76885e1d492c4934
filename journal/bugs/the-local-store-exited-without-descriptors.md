# The local store exited when it ran out of descriptors

- **Status:** fixed
- **Tests:** `TestTheStoreOutlastsALackOfDescriptors` in `internal/store/localstore`
- **Cost:** Such a shortage ends the store's open connections, and clients repeat their requests.
- **Found by:** A model that checked clients' records against the promises.

## How it showed

With 1,100 readers, and a limit that was lowered to 1,024, the store exited with `accept4: too many open files`.

## What caused it

versitygw stops serving if an accept fails. The store's limit of connections comes from the limit at its start, and so covers neither a later change nor a shortage of the whole machine.

## How it was fixed

The store starts the gateway again after a shortage. A listener that waits would keep the connections, but versitygw makes its own.
