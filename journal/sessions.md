# Temporary credentials for the bucket

## The problem

Nodes took only a fixed key, which many companies forbid. Temporary credentials are not a simple swap, because hosts read through presigned URLs,
and such a URL stops working when its session ends, whatever its own expiry says. Hosts renewed every 20 minutes on the belief that a URL lasts an hour.

## Getting them

The S3 client has a credential chain of its own, but it fetches inside a request, and a pin must not wait for STS. The AWS SDK's chain is the one that operators
know, and it was in the binary already. Its cache keeps a session until it is about to end, which would have a node sign URLs that live for seconds. So
the node loads the chain anew, in the background, when half of a session has passed. That also picks up a profile that another program rewrites.

## Telling hosts

`Renewal.after_ms` is now a third of what is left of the shortest session. With sessions of six seconds, a host that read ten times a second and pushed
without a pause for twelve seconds made no request with an expired session. Upload URLs are not renewed ahead; a late upload is refused once, and signed again.

**A first try refused to sign with a session that had expired.** The reasoning was that a failed pin is retried on another node, where a dead URL ends a
restore. It was dropped before it was merged. It stops pins that need no bytes, it trusts a clock, and AWS documents that it honours an instance's
expired credentials while it cannot issue new ones. Now the store decides. The SDK goes on asking for URLs for as long as the answer is `ExpiredToken`,
where it used to give up at the second, and the node hands its shards over once the store has refused it for 5 s.

## Variables

`TIDEMARK_FLAG` for every flag would have been shortest. But `TIDEMARK_STATE` and `TIDEMARK_CREDENTIAL` already meant something else than the agent's
`--state` and a node's `credential`, Kubernetes sets `TIDEMARK_PORT` for a service of that name, and one `TIDEMARK_NAMESPACE` would steer both `push` and `prune`.
So a variable names its command, and only a few flags that mean the same everywhere have a short one too.
