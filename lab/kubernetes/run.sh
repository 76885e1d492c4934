#!/usr/bin/env bash
# run.sh BIN         lints the Helm chart, and checks what a real control plane makes of it.
# run.sh BIN DEBS    also runs it on a kubelet in an emulated guest, and upgrades it under a VM and a process that has a volume mapped.
#                    It then promotes the chart's mirror.
#
# BIN has tidemark, tidemark-store and this directory's program. DEBS has the Makefile's packages, unpacked.
# Helm, etcd and the programs of Kubernetes are on the path. Everything runs in namespaces of its own, with only loopback.
set -euo pipefail
[ $$ = 1 ] || exec unshare --net --pid --fork --kill-child --mount-proc "$0" "$@"
here=$(dirname "$(realpath "$0")")
chart=$here/../../deploy/chart
bin=$(realpath "$1")
debs=${2:+$(realpath "$2")}
gateway=198.18.9.1 # This is where the guest finds our loopback, and the first address of a service: the API server's.
work=$(mktemp -d)
cd "$work"
source "$here/vms.sh"
export HOME=$work KUBECONFIG=$work/kubeconfig PATH=$bin:$PATH:/usr/sbin:/sbin
unset http_proxy https_proxy HTTP_PROXY HTTPS_PROXY

say() { printf '%4d s  %s\n' $SECONDS "$*"; }

finish() {
	if [ $? != 0 ]; then
		kubectl get pods -o wide || true
		kubectl get events | grep -v Normal | tail -n 20 || true
		for pod in $(kubectl get pods -o name); do kubectl logs "$pod" --all-containers --prefix --ignore-errors --tail 8 || true; done
		tail -n 5 ./*.log
	fi
	jobs -p | xargs -r kill -KILL 2>/dev/null || true
	wait 2>/dev/null
	rm -rf "$work"
}
trap finish EXIT

# await WHAT COMMAND... repeats a command until it succeeds.
await() {
	local deadline=$((SECONDS + 600))
	until "${@:2}" >await.log 2>&1; do
		[ $SECONDS -lt $deadline ] || { say "waited in vain until $1" && exit 1; }
		sleep 2
	done
	say "$1"
}

kubeconfig() {
	cat <<-END
		apiVersion: v1
		kind: Config
		current-context: test
		clusters: [{name: test, cluster: {server: "https://$1", insecure-skip-tls-verify: true}}]
		users: [{name: test, user: {token: test-token}}]
		contexts: [{name: test, context: {cluster: test, user: test, namespace: tidemark}}]
	END
}

start_control_plane() {
	ip link set lo up
	openssl genrsa -out accounts.key 2048 2>/dev/null
	echo 'test-token,admin,1,system:masters' >tokens.csv
	(umask 077 && kubeconfig 127.0.0.1 >kubeconfig)
	etcd --data-dir etcd --unsafe-no-fsync >etcd.log 2>&1 &
	kube-apiserver --etcd-servers http://127.0.0.1:2379 --bind-address 127.0.0.1 --secure-port 443 --advertise-address 127.0.0.1 \
		--endpoint-reconciler-type none --service-cluster-ip-range 198.18.9.0/29 --kubelet-preferred-address-types InternalIP \
		--cert-dir apiserver --token-auth-file tokens.csv --authorization-mode RBAC --allow-privileged \
		--service-account-key-file accounts.key --service-account-signing-key-file accounts.key --service-account-issuer https://localhost >apiserver.log 2>&1 &
	await "the API server is ready" kubectl get --raw /readyz
	kube-controller-manager --kubeconfig kubeconfig --secure-port 0 --leader-elect=false --root-ca-file apiserver/apiserver.crt \
		--node-monitor-grace-period 1h >controllers.log 2>&1 &
	kube-scheduler --kubeconfig kubeconfig --secure-port 0 --leader-elect=false >scheduler.log 2>&1 &
}

# install_chart follows docs/how-to/kubernetes.md.
install_chart() {
	tidemark certs init 2>/dev/null
	tidemark keys add master.key >/dev/null 2>&1
	kubectl create namespace tidemark
	kubectl create secret generic tidemark-authority --from-file certs/authority.key
	kubectl create secret generic tidemark-master-key --from-file master.key
	kubectl create secret generic bucket --from-literal access_key=test-access --from-literal secret_key=test-secret-test-secret
	add_mirror_secret
	write_machines /firmware
	local values=(--set-file authority=certs/authority.crt --set "image=localhost/tidemark:1,store.url=http://$gateway:7400,store.bucket=tidemark,store.secret=bucket"
		--set-file vms.machines=machines.toml --set "store.prefix=first,mirror.secret=mirror,vms.image=localhost/tidemark:1,agents.port=7402" "$@")
	helm lint --strict --quiet "$chart" "${values[@]}" --set metrics.apiKeySecret=prometheus
	for site in drill promote; do
		helm template tidemark "$chart" "${values[@]}" --set secondSite=$site | kubectl apply --dry-run=server --validate=strict -f - >/dev/null
	done
	helm install tidemark "$chart" "${values[@]}" >helm.log
	say "the chart is installed"
}

# add_disks stands in for a provisioner.
add_disks() {
	for disk in 0 1 2 3 4 5; do
		kubectl apply -f - >/dev/null <<-END
			{"apiVersion": "v1", "kind": "PersistentVolume", "metadata": {"name": "disk$disk"},
			 "spec": {"capacity": {"storage": "100Gi"}, "accessModes": ["ReadWriteOnce"], "hostPath": {"path": "/disks/$disk"}}}
		END
	done
}

# add_machine NAME LABEL... makes a Node object that has no kubelet.
add_machine() {
	kubectl apply -f - >/dev/null <<<'{"apiVersion": "v1", "kind": "Node", "metadata": {"name": "'"$1"'"}}'
	kubectl label node "$1" "kubernetes.io/hostname=$1" "${@:2}" >/dev/null
	kubectl patch node "$1" --subresource status --type merge >/dev/null \
		--patch '{"status": {"allocatable": {"cpu": "16", "memory": "64Gi", "pods": "100"}, "conditions": [{"type": "Ready", "status": "True"}]}}'
}

# is_placed COMPONENT MACHINES succeeds if the component has one pod on each of those machines.
is_placed() {
	[ "$(kubectl get pods -l "app.kubernetes.io/component=$1" -o jsonpath='{range .items[*]}{.spec.nodeName}{"\n"}{end}' | sort | xargs)" = "$2" ]
}

check_placement() {
	for zone in a b c; do add_machine "plain-$zone" "topology.kubernetes.io/zone=$zone"; done
	for host in 1 2; do add_machine "vms-$host" topology.kubernetes.io/zone=a tidemark/host=true; done
	install_chart --set vms.hosts=2
	await "each zone has a node, away from the VMs" is_placed node "plain-a plain-b plain-c"
	await "each host has an agent" is_placed agent "vms-1 vms-2"
	await "each host has a pod for its VMs" is_placed vms "vms-1 vms-2"
	# Kubernetes warns of each pod that this level would refuse.
	kubectl label --dry-run=server namespace tidemark pod-security.kubernetes.io/enforce=restricted >warnings.txt 2>&1
	grep -q 'Warning: tidemark-agent' warnings.txt
	if grep -E 'Warning: tidemark-([0-9]|issuer|mirror)' warnings.txt; then exit 1; fi
	say "only the agents and the VMs' pods are privileged"
	helm upgrade tidemark "$chart" --reuse-values --set secondSite=drill >helm.log 2>&1 || true
	grep -q "would stop this release's nodes" helm.log
	say "a drill cannot stop a site that serves"
}

on_node() { kubectl exec tidemark-0 -c node -- "$@"; }
agent_pod() { kubectl get pods -l app.kubernetes.io/component=agent -o name; }
on_agent() { kubectl exec "$(agent_pod)" -c agent -- "$@"; }
as_scheduler() { on_node env TIDEMARK_CREDENTIAL= TIDEMARK_AUTHORITY=/run/enrolled/credential.pem "TIDEMARK_API_KEY=$api_key" tidemark "$@"; }
has_one_agent_but() { [ "$(agent_pod | wc -l)" = 1 ] && [ "$(agent_pod)" != "$1" ] && on_agent tidemark volume list; }
rounds() { kubectl logs vm | wc -l; }
has_read_since() { [ "$(rounds)" -gt $(($1 + 2)) ]; }

want_vm_alive() {
	await "the mapped memory outlives $1" has_read_since "$(rounds)"
	say "its longest wait was $(kubectl logs vm | tail -n "+${counted:-1}" | sort -n | tail -n 1)"
	counted=$(($(rounds) + 1))
}

open_sandbox() { on_agent tidemark volume open "$1" --grant "$(as_scheduler grant sign --host machine1 --sandbox "$sandbox" --namespace acme)" >/dev/null; }

start_store() {
	printf '%s = "%s"\n' listen 127.0.0.1:7400 dir "$work/store" bucket tidemark access_key test-access secret_key test-secret-test-secret >store.toml
	tidemark store --config store.toml >store.log 2>&1 &
}

start_sandbox() {
	api_key=$(on_node tidemark api-key create scheduler --write acme --sign-grants 2>/dev/null)
	on_node sh -c 'busybox head -c 1048576 /dev/urandom >/tmp/template'
	local template
	template=$(on_node env TIDEMARK_STATE=/tmp/commands tidemark push --namespace acme memory=/tmp/template disk=/tmp/template)
	sandbox=$(as_scheduler sandbox create acme/box "$template" --json | jq -r .id)
	open_sandbox vm
	on_node sh -c 'busybox truncate -s 16M /tmp/zeros'
	start_counter --new-sandbox acme/counter --from "$(on_node env TIDEMARK_STATE=/tmp/commands tidemark push --namespace acme memory=/tmp/zeros disk=/tmp/template)"
	want_count 1 "its start"
	kubectl apply -f - >/dev/null <<-END
		apiVersion: v1
		kind: Pod
		metadata: {name: vm}
		spec:
		  restartPolicy: Never
		  terminationGracePeriodSeconds: 1
		  containers:
		    - name: vm
		      image: localhost/tidemark:1
		      command: [/usr/bin/kubernetes, map, /run/tidemark/volumes/vm/memory]
		      volumeMounts: [{name: run, mountPath: /run/tidemark, mountPropagation: HostToContainer}]
		  volumes: [{name: run, hostPath: {path: /run/tidemark}}]
	END
	await "another pod has mapped the sandbox's memory" has_read_since 0
	kubectl exec vm -- sh -c 'echo unsaved >/run/tidemark/volumes/vm/note'
}

check_running() {
	source "$here/guest.sh"
	start_guest
	start_store
	kubernetes dns 127.0.0.1:53 >dns.log 2>&1 &
	await "the guest has joined" kubectl label node machine1 tidemark/host=true topology.kubernetes.io/zone=zone-a
	install_chart --set shareMachines=true,nodes.resources=null,agents.resources=null,mirror.resources=null,mirror.count=1,nodes.settings.CACHE_MIB=32,nodes.settings.BALLAST_MIB=1,nodes.settings.SHARDS=1
	await "all is well" on_node tidemark status
	grep -q zone-a await.log
	await "the agent answers" has_one_agent_but none
	start_sandbox

	local old
	old=$(agent_pod)
	helm upgrade tidemark "$chart" --reset-then-reuse-values --set image=localhost/tidemark:2 >helm.log
	await "the agent is upgraded" has_one_agent_but "$old"
	await "the nodes are upgraded" kubectl rollout status statefulset tidemark --watch --timeout 10s
	want_vm_alive "an upgrade"
	want_count 2 "an upgrade"

	old=$(agent_pod)
	kubectl delete "$old" --wait=false >/dev/null
	await "the agent's pod is replaced" has_one_agent_but "$old"
	want_vm_alive "the deletion of the agent's pod"
	want_count 3 "that"

	# shellcheck disable=SC2016 # The guest expands this. The command dies with the container.
	on_agent sh -c 'for pid in $(pidof tidemark); do ! busybox grep -q -e --take-over /proc/$pid/cmdline || both="$both $pid"; done; kill -9 $both' || true
	await "the agent's container has restarted" kubectl wait "$(agent_pod)" --for jsonpath='{.status.containerStatuses[0].restartCount}'=1 --timeout 10s
	want_vm_alive "a kill of both of the agent's processes"
	want_count 4 "that"

	kubectl delete pod vm >/dev/null
	on_agent tidemark volume checkpoint vm --as-is >/dev/null
	on_agent tidemark volume close vm >/dev/null
	open_sandbox again
	[ "$(on_agent cat /run/tidemark/volumes/again/note)" = unsaved ]
	await "the sandbox has its write after a resume, and all is well" on_node tidemark status
	on_agent tidemark volume close again >/dev/null
	check_drain_of_vms
	check_drain
	check_promotion
}

host_is() { on_node tidemark holders machine1 | grep -w "$1"; }

# check_drain evicts a pod that has the guide's hook, and then takes the empty host away.
check_drain() {
	# This pod has no VMM to capture, so its sandbox has no memory.
	local template
	template=$(on_node sh -c 'echo disk >/tmp/disk && TIDEMARK_STATE=/tmp/commands tidemark push --namespace acme disk=/tmp/disk')
	sandbox=$(as_scheduler sandbox create acme/disks "$template" --json | jq -r .id)
	open_sandbox again
	kubectl apply -f - >/dev/null <<-END
		apiVersion: v1
		kind: Pod
		metadata: {name: vms, labels: {runs: vms}}
		spec:
		  terminationGracePeriodSeconds: 600
		  containers:
		    - name: vms
		      image: localhost/tidemark:1
		      command: [sh, -c, 'echo drained >/run/tidemark/volumes/again/note; trap exit TERM; echo written; while sleep 1; do :; done']
		      env: [{name: TIDEMARK_AGENT, value: /var/lib/tidemark-agent/agent.sock}]
		      lifecycle:
		        preStop: {exec: {command: [/usr/bin/tidemark, agent, drain, --no-cordon]}}
		      volumeMounts:
		        - {name: run, mountPath: /run/tidemark, mountPropagation: HostToContainer}
		        - {name: state, mountPath: /var/lib/tidemark-agent}
		  volumes: [{name: run, hostPath: {path: /run/tidemark}}, {name: state, hostPath: {path: /var/lib/tidemark-agent}}]
	END
	await "a pod has written to the sandbox" sh -c 'kubectl logs vms | grep written'
	kubectl drain machine1 --pod-selector runs=vms --force >/dev/null 2>&1
	[ -z "$(on_agent tidemark agent drain --no-cordon)" ] # The hook has left nothing to save.
	open_sandbox last
	[ "$(on_agent cat /run/tidemark/volumes/last/note)" = drained ]
	say "a drain has saved the sandbox, and freed it"

	on_agent tidemark volume close last >/dev/null
	host_is watched >/dev/null
	kubectl label node machine1 tidemark/host- >/dev/null
	await "the empty host has left" host_is unwatched
}

start_control_plane
add_disks
if [ -z "$debs" ]; then check_placement; else check_running; fi
