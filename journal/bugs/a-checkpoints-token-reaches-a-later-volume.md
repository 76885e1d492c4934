# A checkpoint's token makes a second snapshot on a later volume

- **Bugs:** checkpoint-token-on-a-later-volume
- **Status:** fixed in 0.4; see the last section
- **Tests:** `TestACheckpointsTokenMakesOneSnapshotThoughItsNameIsOpenedAgain` in `internal/agent`
- **Found by:** A model that followed a tester's lead.

## How it shows

A volume is checkpointed with a token, and closed. Another volume gets its name. The first request is then repeated, without `id`, and makes a snapshot of the second volume. Nothing is lost.

## Why the agent cannot tell

A token is any string that is new for its volume, such as the guide's `turn-17`. So a caller may send `turn-1` for each volume that it opens as `vm`. Its second request has the same bytes as that repeat, and finds the same state.

It needs a new snapshot. Given the old one, it would close the volume and lose its work. Given a refusal, it could not save. Both are worse than a spare snapshot.

Only another request helps. One that has the volume's `id` never reaches a later volume.

## What was tried

| Attempt | Outcome |
|---|---|
| Refuse a token that a closed volume of the name has used, if the request has no `id` | The test still fails, and so does a repeated command. The Go client and the command line look up the ID of the volume that has the name now, and send that. Yet a bare caller's first `turn-1` on a new volume is refused. |
| Refuse it whatever the `id` (`lab/alternatives/refuse-used-tokens.patch`) | The test passes. But `volume checkpoint vm --token turn-1` cannot save a new volume for a day, though that follows the released documents. A script that then closes with `--discard` loses its work. |

Neither has landed. A fix has to change the protocol: a token that is unique on its host, or a repeat that must name its volume's ID.

## In 0.4

The request now says whether its `id` is the caller's own, or was looked up by the name. Without its own, a token that a closed volume of the name has used is refused, and `volume checkpoint` has `--id`.
The Python and TypeScript SDKs send the ID that their open returned, so they are never refused. The check reads the directory of closed volumes, but only for a caller that brings a token and no ID.

Requiring the ID with every token was simpler, but would have broken each script that gives one. The Go SDK of 0.3 passes its looked-up ID off as its caller's, so it can still make the spare snapshot.
