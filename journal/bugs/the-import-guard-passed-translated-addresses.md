# The import guard passed private addresses in IPv6 form

- **Status:** fixed
- **Tests:** `TestOnlyPublicAndAllowedOriginsPass` in `internal/image`
- **Cost:** A registry in a reserved network, or behind the local NAT64 prefix `64:ff9b:1::/48`, needs `--import-from`.
- **Found by:** A model that read the guard.

## How it showed

The guard's function called `64:ff9b::10.2.0.1` public, although a NAT64 gateway may pass it to 10.2.0.1. It also passed 6to4 and Teredo addresses, and reserved networks that clouds use as private ones.
Only the unit test shows it. No gateway was tried, and nothing was dialled.

## What caused it

Go's `IsGlobalUnicast` describes an address's form, and not who can reach it.

## How it was fixed

An address under the well-known NAT64 prefix or under 6to4 is judged by the IPv4 address in it. Other IPv6 addresses must be in `2000::/3`, and the reserved networks are listed.
Refusing the whole NAT64 prefix would have cut hosts that have only IPv6 off from most registries.

## Limits

A NAT64 prefix from an operator's own public addresses looks like any other network. Such a gateway must itself refuse private destinations.
