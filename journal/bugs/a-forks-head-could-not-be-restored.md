# A fork could not be restored or warmed once a rule had deleted the checkpoint that it starts from

- **Status:** fixed
- **Tests:** `TestASandboxIsRestoredAfterItsSourceIsDeleted` in `test`, `TestASandboxIsWarmedAfterItsSourceIsDeleted` in `internal/agent`
- **Cost:** Two new fields, `Sandbox.base_layer` and `PinRequest.cited_sandbox`. Such a pin waits for the bucket. Before a sandbox's first checkpoint, `sandbox get` makes one more call.
- **Found by:** A model that tested cb26539d.

## How it showed

Under keep-last, a sandbox was forked and went on. `sandbox get` of the fork then named a deleted snapshot, which `restore` and `agent warm` refused. The layers were all there.

## What caused it

Until its first checkpoint a sandbox keeps its source's layers, but not the snapshot. Only an open could reach them.

## How it was fixed

A pin of a layer may cite a sandbox that starts from it. That gives the authority and the key, and the pin is otherwise like any other.
`restore` and `agent warm` take a sandbox, and `sandbox get` shows the head as `SANDBOX@head` once the source has gone.

## Options, wrong guesses and limits

- Sparing the source needs a protocol across shards like that of names. It would also let any reader of a template keep its owner from deleting it.
- A snapshot of the sandbox's own cannot have a link as its head, and the source is often on another shard.
- The first version showed the sandbox's bare ID as its head. A script that repeats `rm` of the template, by way of the head, would then have deleted the sandbox.
- A read-only open would go through the receipts and the second step of opens, for no gain.
- In the API, `head` stays the source's ID. Where hosts need grants, no grant names a sandbox only for reading, so such a host cannot warm one whose source has gone.
