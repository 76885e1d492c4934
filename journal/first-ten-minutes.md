# The first ten minutes

A model followed the documents of 0.3 as a new user, and listed what confused it first.

| What happened | What was done |
|---|---|
| Three quarters of the README were known issues. | They have a page of their own. |
| Its example used a template and an agent that it never made, and `...` hid the guest. | It now starts a cluster and an agent, and a test runs it as typed. A VM needs a guest to be built, so that stays in the tutorial. |
| The tutorial sets `TIDEMARK_CLUSTER`, which the SDKs ignored. | Python and TypeScript read it if `TIDEMARK_NODE` is unset. The command line refuses the two if they disagree, but the SDKs do not, because programs that set both work today. |
| After an import into `rl`, `ls` printed an empty table. | It names the namespaces that it has left out, and has `--all-namespaces`. |
| The SDK said that an open is promised only with `durable`, and pointed to a Go file. | It says what the guide says. |

## What was not changed

**`ls` still shows an admin only `default`.** Showing everything would be the better first impression. But a script that pipes `ls` into `rm` to clean up `default` would then delete every tenant's snapshots.

**A volume with no sandbox and no grant still saves into `default`,** and not into the namespace of the snapshot that it was opened from. That snapshot is often a template which every tenant may read.
The volume's checkpoints would become readable by all of them, and would fall under the template's retention rule. The flag's help now says where they go.

## The master key

A node with no credential and no master key logged a warning, left every snapshot readable in the bucket, and reported that all was well.
The reasoning had been that such a node gives a layer's key to whoever asks. But the bucket's readers are often more people than can reach the nodes, and a key that is added later cannot protect the first root key.

| Option | |
|---|---|
| Make a key by itself, in the node's directory | Founders would need the same one, and a lost disk would lose the repository, with nobody having been told to copy the file. |
| Take `--insecure` as the choice | That flag is about the port, and a node on loopback does not need it. |
| **Refuse to found a repository with no key, unless `without_master_key` is set** | Chosen. A cluster with credentials cannot set it. |

An existing repository with no key still starts. It reports `no_master_key` until its operator chooses, so its `status` exits with 1 after the upgrade.
