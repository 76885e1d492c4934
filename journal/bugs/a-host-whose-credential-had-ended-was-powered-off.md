# A host whose credential had ended was powered off

- **Status:** fixed
- **Tests:** `TestAHostWhoseCredentialIsRefusedIsNotPoweredOff` in `internal/hosts`, `TestStatusWarnsBeforeAHostsCredentialEnds` in `test`
- **Cost:** A dead host whose credential has expired or is revoked must be fenced by hand. Each watched holder's row has about 40 bytes more, and a renewal costs one commit.
- **Found by:** A model that tested cb26539d.

## How it showed

A host's certificate expired, with no warning. Its heartbeats were refused, and the fence agent was run for the healthy host.

## What caused it

Shard 0 could not tell a host that is refused from one that is silent.

## How it was fixed

The node that authenticates a heartbeat adds its credential, and shard 0 stores that. The fence agent is not run while that credential is expired or revoked, or its root key is. `holders --suspects` says why. `status` warns 30 days ahead.

Reporting refusals to shard 0 lost on paper. An expired certificate fails in the handshake, on any node, and a lost report would power a host off.

A host that is refused for another reason, such as a replaced authority, or that distrusts the nodes, is still silent. If that is true of most hosts, none is suspected.
