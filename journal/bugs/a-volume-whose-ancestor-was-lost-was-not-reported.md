# A volume whose ancestor was lost was not reported, and was deleted under its VM

- **Bugs:** new
- **Status:** fixed
- **Tests:** `TestAVolumeWhoseAncestorIsLostIsReportedInTime` in `internal/agent`
- **Cost:** `GetHold` has a new field. Agents check their holds every four minutes instead of five, and every five seconds while a layer is missing. After a recovery, `gc resume` waits while any agent reports a volume at risk, unless it is given `--abandon-volumes`.
- **Found by:** a tester of the operator's tools

## How it showed

A forced start lost a template, while a sandbox's own layer and hold were on a healthy shard. The operator followed the runbook. `agent status` named nothing,
`gc accept-loss` dropped the sandbox's layer, and `gc resume` deleted it. The VM's reads failed, and it could never be saved again.

## What caused it

An agent reported a volume only once a pin had been refused. A chain with a missing layer is refused only after `gc accept-loss`. Until then its hold is confirmed, or, if that is
lost too, its pin waits. The runbooks waited for the agents before that command, and resumed deletion straight after it. A restore whose backup has a child and not its parent had the same hole.

## How it was fixed

`GetHold` says when a layer of the chain is missing. A volume is *at risk* from that answer, or from the news that its hold is lost, until it has a hold on a whole chain.
The agent reports it as `agent_volume_at_risk`, which its heartbeats carry to shard 0. No shard ends a recovery while shard 0 has such a report, so the order of the operator's steps no longer decides.
The runbooks save volumes after `gc accept-loss`, since a checkpoint on a missing layer waits until then.

## Limits

An agent that is stopped or cut off reports nothing, so [a later fix](gc-resume-did-not-wait-for-a-silent-agent.md) waits for it. A report that has been made [stands](gc-resume-forgot-a-volume-at-risk.md).
