# Kubernetes

## The problem

A model imitated a DaemonSet of 0.3's agent with Linux namespaces. A new agent beside the old one exited, because the state directory was locked. Killing the old one first ended the mount, and its VM died.
An agent with a PID namespace of its own failed a checkpoint with only `stat /proc/0`. Each new host needed a certificate, made by hand with the authority's key.

## Replacing an agent

The mount lives while some process has its descriptor. Under systemd that is systemd itself, and an upgrade replaces the program in place. A pod has neither.

| Option | |
|---|---|
| The pod installs the program on the host, and runs it under the host's systemd | It would need no new code, but it needs systemd and a writable host, and Kubernetes would not see the agent. |
| A second DaemonSet that only keeps the descriptor | VMs would wait for the whole replacement of a pod, with the pull of its image. And the keeper itself could never be upgraded. |
| **The new pod starts beside the old one and takes over, and each pod has a keeper** | Chosen. VMs wait only while one server replaces the other. |

The new supervisor signals the old one to *stand by*. That gives up the directory's lock, and the rest is the path that a killed supervisor already took: the descriptor is copied from the running server, and the new server ends the old.

- The old supervisor must not exit. Kubernetes would restart its container, which would take the mount back.
- It keeps the descriptor until another's server runs, and takes the directory back if nobody has it after 3 s. So a new image that crashes harms no VM.
- An old container may restart by chance during the update, and take over from the new one. So a supervisor that is told to stop hands over to one that stands by.
- With a surge, the DaemonSet's controller also replaces a pod that is still terminating. The old agent's usual answer to SIGTERM, to serve until the mount is unused, therefore covers a deleted pod.

The processes find each other by locks on the bytes of one file. A keeper locks the byte that has its descriptor's number, so there is no socket and no protocol, and nothing is left stale by a crash.
A second agent is still refused without `--take-over`, because elsewhere it is a mistake.

## Credentials

| Option | |
|---|---|
| One host credential for the fleet, in a Secret | Any host could then release another's holds, and use its grants. |
| A Secret for each host, made by hand | Hosts could not come by themselves. |
| Nodes sign for hosts | Nodes would have the authority's key, and a stolen node could no longer be revoked. |
| Helm makes the authority and the master key | Nobody would have copied the master key, and a second installation would make another. |
| **An issuer, which asks Kubernetes about the pod's token** | Chosen. Since 1.30, a token names its pod and its machine. |

The authority's certificate is in a ConfigMap, and not in the Secret. A kubelet may read the whole of each Secret that one of its pods mounts, even if the pod takes only one key of it. For the same reason nodes and the issuer keep off the hosts, unless `shareMachines` is set.

The issuer also tells a node its machine's zone, which a pod cannot read for itself before Kubernetes 1.35.
It does not check that a name is unused. A pod that restarts needs its name again, and Kubernetes already gives a name to only one machine.

## The test

A kubelet sets sysctls and makes top-level cgroups, so `make kubernetes` keeps it in an emulated guest. The control plane runs outside, on a private loopback.
Pods get addresses on the guest's own network by proxy ARP, and a small program stands in for CoreDNS, so the guest needs no image but ours and no kube-proxy.
QEMU's port forwarding at first reset each `kubectl exec`, because the calls came from the guest's own address. A route with the source 127.0.0.1 mended that.

The mapped process faults its pages in again twice a second. Its longest wait was 3.5 s in the upgrade, 2.3 s when the pod was deleted, and 6.4 s when both processes were killed.
That is one run, under emulation on a busy machine. The only other run had a wait of 21 s, and did not record in which step. So these say little about real hosts.

## Draining

A drain evicts the VMs' pods and not the agent's, so the agent gets no signal of it.

| Option | |
|---|---|
| The agent watches its Node, and suspends everything once that is unschedulable | A plain `kubectl cordon` would then end every VM. The VMs' pods would also need something that holds their eviction up. |
| The agent watches the pods on its machine | Kubernetes cannot limit that right to one machine, so each host could read every pod's settings. |
| **A preStop hook in the VMs' pod** | Chosen. That pod needs the program and the socket anyway, to start a VMM. The price is that the chart cannot add the hook to a pod that is not its own. |

If the VMM is its container's first process, the suspension's kill ends the hook too. The call was then cancelled between the kill and the close, which would have left the sandbox taken. So the close now outlives its caller.
That was found by reading, and no test has a VMM in a pod.

The test's first hook failed. Its volume had a memory file, changed disks and no VMM, which a suspension refuses. Kubernetes showed only `PreStopHook failed`, so that cause is inferred: with no memory file, the test passed.

## Hosts that leave

An agent that stops with no volumes returns its ticket, lists its holds, and if there are none sends a last heartbeat. Shard 0 then stops watching it. The heartbeat's number keeps a late one from undoing the next agent's.

| Option | |
|---|---|
| Shard 0 fences a silent holder that has no holds | It would cover a machine that is switched off too. But a new volume has no hold until its first checkpoint, and could then never be saved. |
| The agent fences itself | A fence that came late, or beside the next agent's start, could end that one's holds. Each upgrade of an empty host would also use up a holder. |
| **The agent asks not to be watched** | Chosen. It ends no hold, so no mistake in it can lose anything. |

## VMs that the agent starts

An agent's children end with its container, and its image has neither a shell nor a VMM.

| Option | |
|---|---|
| Move each VMM into the host's cgroups and mounts | The host would need the VMM installed, and Kubernetes would not see the VMs' memory or evict them. |
| A pod for each VM | The agent would need the right to make privileged pods, and a start would take seconds. |
| Enter another pod's namespaces and cgroup | Each start would depend on how the runtime lays its cgroups out. |
| **A launcher in one pod on each host** | Chosen. The agent sends it a command, and that connection is the VMM's gate. So still no VMM runs that no record names, and the launcher keeps no state. |

Those pods are a StatefulSet, because `kubectl drain` leaves a DaemonSet's, and would then save nothing. The price is that their number is set by hand.
The launcher refuses an agent in another PID namespace, which would otherwise record, and later kill, some other process.

In `make kubernetes`, a QEMU in that pod counted on through an upgrade, the deletion of the agent's pod, a kill of both of its processes, and a drain. The whole test took 13 minutes on a busy machine.

## The mirror

The nodes' URLs work only inside their cluster, so the mirror's processes run at the first site, under an account of their own. That site therefore has a key to the mirror's bucket, though its nodes do not.
The second site is a release with no nodes, whose jobs have a node's settings. The chart refuses that mode for a release that has nodes, since a wrong context would stop the first site.

## Not built

- An empty machine that loses its power is still reported as silent. It has a ticket, which only its own answer or a fence can end.
- Enrolment outside Kubernetes, with a token that an admin makes.

## A close that outlived its caller

A suspension's close goes on for a minute without its caller, because a preStop hook may die with the VMM. At first that held for a volume with no VM too.
A `suspend --ttl` that had timed out beside another program then closed the volume later, on a snapshot that expires. An old bug's script noticed that the volume was gone. The close now outlives its caller only if there was a VMM to end.
