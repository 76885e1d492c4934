# A repeated checkpoint got a snapshot of another lifetime or mode

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestARepeatMustAskForTheSameLifetimeAndMode` in `internal/agent`, `TestATokensModeOutlivesADeathDuringThePublish` in `volume`
- **Cost:** A repeat that leaves out the first request's lifetime, `as_is` or VMM now gets `token_mismatch`. A volume's record and its receipts have one more field, which earlier versions ignore.
- **Found by:** a tester of the clients

## How it showed

After a checkpoint with `--token x --ttl 5s --as-is`, the same token with no `--ttl` succeeded, and gave the snapshot that expires. A caller who then closed the volume lost its writes five seconds later.
With `--no-vm` the token gave the snapshot that has the VM, and the other way round it gave one that has none.

## What caused it

The comparison with the first request skipped every field that the repeat left out. But a lifetime of zero is a statement, that the snapshot never expires. And the receipt did not say what had been done about the VM.

## How it was fixed

The lifetime is always compared. The agent names each request's mode, which is the kind of its VMM, or `as_is`, or the default. The volume keeps that with the token, from before the publish, and compares it too. The error says what differs.

The SDKs of all versions repeat a request unchanged, so their repeats are answered as before. Both tests were seen to fail without the fix.

## Limits

A repeat may still leave out the namespace and the labels, since the API promises a refusal only if it states others. `last`, `accept_loss` and the paths of sockets are not compared.
The mode is not known for a token that an earlier version has answered, so any mode gets its snapshot.
