# Calling an agent from another machine

## The problem

The agent had only a Unix socket, whose callers may do everything. A scheduler needs it over the network, and must be kept to its namespaces. Hosts run untrusted guests, so a host must learn nothing that is of use elsewhere.

## Who is calling

| Option | Verdict |
|---|---|
| Send the API key, or a bound key | Nodes accept both, so one stolen host would have the scheduler's powers. |
| A user's certificate | The scheduler would need two credentials, since only a key signs grants. |
| A grant for each call | Only a node can check one, which would put a trip to the nodes before each step. |
| **A pass: the key's signature of the host's name** | A node tells that host whose it is, and takes it for nothing else. The agent asks once in 5 s. |

## Who is answering

A host's certificate had no address, and could not serve. With its plain name it could have posed as a node on the same machine. It now has its name under `.host.invalid`, where no node's URL can be. Callers check that name at any address, with their TLS library's own check.

## Whose volume it is

The first plan went by the namespace in a volume's terms. But a closed volume has no terms and still answers repeats, a name may change hands between the check and the call, and one tenant could take or probe another's names.
So the name decides: `NAMESPACE@NAME`. The rules need no state, and are one function that refuses what it does not list. A test fails for each call of the API that it has not tried.

One call reached further than its name. A close looks for a damaged volume by its ID alone, and now skips that for a remote caller.

## Each tenant's share

One tenant could open volumes without end, take all of a machine's `max_vms`, or fill the agent's connections with questions that never end.
The limits go by the same names as the rules: those that are open, and those that calls under way may add. So a repeat needs no room, calls at once cannot pass together, and a restart has nothing to recover.
A quota in the catalog was the other option. It would hold across hosts, but would put a commit before each start of a VM, and a host's memory is what runs out.

The defaults, 1,000 volumes and 100 VMs, leave a host with one tenant as it was. So they do not keep a tenant from filling a host that is shared, and its operator must lower them.

## What is left

- A key can still keep idle connections open, as can anybody who reaches the port.
- A remote caller cannot read or write a volume's files, but through its guest.
