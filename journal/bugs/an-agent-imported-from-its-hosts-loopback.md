# An agent imported from its host's loopback

- **Status:** fixed
- **Tests:** `TestByDefaultAnAgentImportsNothingFromItsLoopback` in `internal/agent`, `TestOnlyPublicAndAllowedOriginsPass` in `internal/image`
- **Cost:** Agents that import from a private registry or a directory need `--import-from`.
- **Found by:** A model that tested cb26539d.

## How it showed

A tenant's image name led to a registry that only the host can reach, or to any path on it.

## What caused it

The agent trusted each source as the command line does.

## How it was fixed

An agent connects only to public addresses, and reads no path, except for what `--import-from` allows. The address is checked as each connection is made, so a name, a redirection or a server of tokens cannot get round it. Checking the name alone was rejected for that reason. Through a proxy, the proxy decides.
