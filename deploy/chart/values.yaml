# docs/how-to/kubernetes.md explains these. The first four are required.

# The image from deploy/Dockerfile, such as registry.example.com/tidemark:0.4.
image: ""
# The text of certs/authority.crt. Give it with --set-file.
authority: ""

store:
  url: ""
  bucket: ""
  region: ""
  prefix: ""
  # A Secret with access_key and secret_key. Without it, nodes use the AWS credential chain; see nodes.serviceAccountAnnotations.
  secret: ""

imagePullPolicy: IfNotPresent
imagePullSecrets: []

# The Secrets that have authority.key and master.key. If the master key is lost, so is every snapshot.
authoritySecret: tidemark-authority
masterKeySecret: tidemark-master-key

# Agents run on the machines that have this label. Nodes and the issuer stay off those, because they have the cluster's keys.
hostLabel: tidemark/host
# This lets nodes share machines with each other and with VMs, so that a trial needs only one. It is off because a VM
# that escapes could then take the keys, and one machine's loss could stop the catalog. See journal/kubernetes.md.
shareMachines: false

nodes:
  # To lower this, first run `tidemark node remove` for the last pod.
  count: 3
  # How many nodes founded the cluster. Never change it.
  founders: 3
  storage: 100Gi
  storageClass: ""
  resources:
    requests: {cpu: "2", memory: 8Gi}
  # Further settings, as the variables of docs/reference/configuration.md without TIDEMARK_SERVE_, such as {SHARDS: 16}.
  settings:
    COLLECTOR_KEEP_DELETIONS: 24h
  serviceAccountAnnotations: {}
  nodeSelector: {}
  tolerations: []

agents:
  # Volumes appear in volumes/ under this directory of each host, which must be on a tmpfs.
  runDirectory: /run/tidemark
  # This has the socket, the cache and the unsaved writes. Use a local disk.
  stateDirectory: /var/lib/tidemark-agent
  # Hosts fetch from each other on this port of their own addresses, with mutual TLS. With 0, each fetches only from the store.
  peerPort: 7410
  # Schedulers call the agents on this port of the hosts' own addresses, as in docs/how-to/fleet.md. It is off because it
  # opens a port of a privileged pod. Set it, as to 7402, unless a pod of yours manages each host's VMs. See journal/remote-agents.md.
  port: 0
  # Further flags of `tidemark agent`.
  flags: []
  # Set no limit on memory, since the VMs' shared pages count against the agent.
  resources:
    requests: {cpu: "1", memory: 1Gi}
  priorityClassName: system-node-critical
  # How many hosts a rolling update upgrades at once.
  upgradeAtOnce: 10%
  # How long an agent that has no successor goes on serving VMs after its pod is deleted.
  graceSeconds: 86400
  tolerations:
    - operator: Exists

# With these, the agents start VMs. Those run in one pod on each host, which no upgrade restarts.
vms:
  # The text of the list in docs/how-to/machines.md. Give it with --set-file.
  machines: ""
  # An image that has /usr/bin/tidemark, /bin/sh, and the programs and kernels that the list names.
  image: ""
  # How many hosts get such a pod.
  hosts: 1
  # These are for all of a host's VMs together.
  resources: {}
  # How long a pod that is evicted may take to save its sandboxes.
  graceSeconds: 600
  tolerations: []

mirror:
  # A Secret that has the mirror.toml of docs/how-to/mirror.md. With it, the chart keeps that mirror up to date.
  secret: ""
  count: 2
  resources:
    requests: {cpu: "1", memory: 1Gi}
  serviceAccountAnnotations: {}

# This is for a release whose `store` is a mirror. With "drill" it runs no nodes, and proves the mirror whole each day.
# "promote" ENDS THE MIRROR, and starts the nodes on it.
secondSite: ""
# The time to which a promotion goes back, if not to the last.
promoteTo: ""

metrics:
  # A Secret whose `key` is from `tidemark api-key create prometheus --metrics`. With it, the chart makes a PodMonitor.
  apiKeySecret: ""
