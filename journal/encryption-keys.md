# Where the keys of layers live

## The problem

Format 2 could encrypt a layer, but nothing kept the key, so everything was stored in the clear. Whoever could read the bucket could
read every guest's memory. Keeping keys brings a worse risk than the one that it removes: a snapshot with no key, or a wrong one, is
lost, and nobody finds out until it is restored. Most of the design is about that. The options below were reasoned; only the chosen ones were built.

## Keys on references

| Where a layer's key is | Outcome |
|---|---|
| On the layer's row | A pin unwraps up to 60, and links must copy them. A deleted tenant's keys stay for as long as a fork does. |
| One key for each namespace | A host that has run one sandbox can read all of that tenant's. |
| **On holds and snapshots, with the ancestors' keys in each index** | Chosen. A pin unwraps one, in 0.5 µs. It costs 74 bytes on each such row, and nothing on layers in the clear. |

**The kind has a check of the key.** A node never reads a layer, so it could not tell a wrong key from the right one. Nine bytes of a hash,
at the end of the kind, let it refuse. They also make the key no part of a request's identity, so that a retry or a journal need not have it.

The catalog cannot check the ancestors' keys inside an index. `Object.CheckAncestors` does that on the host, against the same checks, before
`AddLayers`. It is there because of a trap: `push` builds its layer on the whole chain, and only then may find that it must lie on a merged
copy. In the clear that was harmless. Encrypted, it would have published a snapshot that nothing could open. `MoveOnto` now writes the index again.

**A bare layer's key can come from another reference.** At first every pin or publish of a layer had to bring the key. Then `restore LAYER`,
`push --parent LAYER` and `publish LAYER` could not work at all. So the catalog copies the key from a snapshot or a hold on that very layer.
That reveals nothing new, because whoever may pin the layer may read it. Holds are stored by holder, so a keyed hold's reference row now names its holder.

**With no key anywhere, the pin is refused.** A hold without a key would keep bytes that nobody can read, and its holder would think that
the data was safe. The price is that an ancestor which only its children keep cannot be pinned by its ID alone. Two tests relied on doing that, or on putting a
clear layer on an encrypted one. So did the volumes' recovery after a restore, which was written at the same time: it pins the last layer that the
catalog still has. Its tests passed, because that layer happened to have a snapshot. With the snapshot deleted, every checkpoint failed with
`wrong_key`. It now takes the key from its own indexes.

**XChaCha20-Poly1305 wraps the keys,** although layers use AES-GCM. One subkey wraps the key of every new layer, and GCM's random nonces are good
for 2^32 messages. At 4,000 new layers a second that is twelve days. The longer nonce costs 12 bytes a row.

## The keyring

It is one object, which is created once and then replaced only on condition. One object for each root key would need no `If-Match`, but a rotation
could then stop half-way, and a short listing could hide a key.

- **Founding.** The write is create-only and the founder reads it back, so a race or a false 404 leaves one key. A keyring that is really gone looks the
  same as a new repository, so a node founds one only if no bucket has a trace of a shard. No shard starts before the keyring exists.
  A lost keyring together with false listings of every bucket would still get a new one. Nodes that have the old one then report the conflict, and keep theirs.
- **Nodes put a lost keyring back.** The marker is left for an operator, because writing it into the wrong bucket does harm. This write cannot,
  and a lifecycle rule would otherwise leave the nodes' disks with the only copies.
- **A node's copy is wrapped under every key in its file,** so it can restart with the bucket down at each step of a rotation. It is rewritten only after the
  file has opened the bucket's keyring, so a file that was overwritten by mistake does not spoil it.
- **A node with a master key refuses a bare keyring from the bucket.** Otherwise anybody who could write there could offer it a root key of their own.
- **A new root key is a separate command.** If rotation added one, a node that had missed the new file could not open new snapshots. As it is, that node only reports a problem.
- **A new root key was at first of no use against a thief.** The old one still signed API keys, an admin's among them, and that reads everything.
  So a root key can go on the list of revoked credentials, which ends all its API keys. It still unwraps layers' keys.

**With no master key** a node could refuse to start, derive one from the bucket's secret, or store the root keys bare. The first breaks every hand-written
config for a trial. The second loses all data when somebody changes that secret, and roles have none. So it stores them bare, and says so.

## What it costs

`push` and `restore` of 256 MiB with four cores, against a local cluster. These are medians of seven alternating rounds, with the least and the most, in seconds.
The machine's load average was 29 to 40 on 32 cores.

| Data | | Time, clear | Time, encrypted | CPU, clear | CPU, encrypted |
|---|---|--:|--:|--:|--:|
| Programs and source | `push` | 0.70 (0.64 to 0.78) | 0.69 (0.60 to 0.77) | 2.28 | 2.24 |
| | `restore` | 0.30 (0.26 to 0.32) | 0.32 (0.30 to 0.37) | 0.73 | 0.78 |
| Random | `push` | 0.44 (0.42 to 0.52) | 0.49 (0.46 to 0.61) | 0.87 | 0.95 |
| | `restore` | 0.34 (0.27 to 0.38) | 0.34 (0.30 to 0.38) | 0.61 | 0.72 |

Data that does not compress loses most. In the clear it is read again from its file for the upload. Encrypted, it has to wait in scratch space,
because encrypting a file twice under one nonce is unsafe if the file changes.
