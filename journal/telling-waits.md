# Saying what is being waited for

## The problem

On a host that did not trust the store's certificate, `push` and `restore` printed nothing, `volume open` blamed the agent, and the agent's status and log were clean. Every layer retried in silence.

## The options

| Option | Verdict |
|---|---|
| Fail at once on errors that look permanent | A proxy or a renewal can mend any of them, and a guest bears a stall better than an error. |
| A log line in each loop | A thousand stalled reads make a thousand lines, and a status cannot be built from them. |
| A callback in the context | The cache's fetches and the background work have contexts of their own. |
| **One set of waits for the process** | Chosen. Commands, the agent's status and its log all read it, and show the longest wait for each thing. |

A call to the cluster enters the set only at its first failure, which comes within 4 s, so a call that succeeds pays for one reading of the clock. A transfer enters at once, since a silent store gives no failure for a minute.

Two kinds of progress must not count. An upload that is refused has sent all its bytes first, and so has each hedged repeat of one that gets no answer.

Only a store that fails is a problem of the agent. A wait for memory or for an earlier checkpoint is normal, and is only listed.

## Limits

A command that the agent carries out prints all of the agent's waits, including other volumes'. The Python and TypeScript SDKs print nothing. Calls that are long by design, such as `fsck`, say nothing until a try fails.
