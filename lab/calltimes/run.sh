#!/usr/bin/env bash
# Times a scheduler's calls from the command line and the three SDKs: run.sh [REPEATS]
# It does that with one sandbox, and then with 10,000 and with 500 open volumes. It needs root, QEMU and `make build sdk`.
# Each client takes the same steps, and prints the milliseconds and the name of each.
set -euo pipefail
here=$(dirname "$(realpath "$0")")
repeats=${1:-3}
work=$(mktemp -d)
export PATH=$here/../../bin:$PATH PYTHONPATH=$here/../../sdk/python/src TIDEMARK_STATE=$work/commands
(cd "$here" && go build -o "$work/calls" .)
cd "$work"
mkdir -p node_modules/tidemark && tar -C node_modules/tidemark --strip-components 1 -xf "$here"/../../dist/sdk/*.tgz && cp "$here/calls.mjs" .

finish() {
	for volume in volumes/*; do tidemark volume close "${volume##*/}" --discard --agent state &>/dev/null || true; done
	for pid in ${agent:-} $cluster; do kill "$pid" && wait "$pid" || true; done
	rm -rf "$work"
}
tidemark up --secure --nodes 3 --dir cluster --port 0 &>cluster.log &
cluster=$!
trap finish EXIT
export TIDEMARK_CLUSTER=$work/cluster/cluster.json TIDEMARK_AUTHORITY=$work/cluster/certs/authority.crt
as_admin() { TIDEMARK_CREDENTIAL=$work/cluster/certs/admin.pem tidemark "$@"; }
until as_admin status &>/dev/null; do kill -0 "$cluster" && sleep 0.2; done

source "$here/../kubernetes/vms.sh"
write_firmware firmware
write_machines "$work/firmware"
port=$(python3 -c 'import socket; print(socket.create_server(("127.0.0.1", 0)).getsockname()[1])')
tidemark certs issue host vm --dir cluster/certs --out vm.pem &>/dev/null
tidemark agent --mount volumes --state state --credential vm.pem --machines machines.toml --listen "127.0.0.1:$port" &>agent.log &
agent=$!
truncate -s 16M memory && truncate -s 64M disk
image=$(as_admin push --namespace rl memory=memory disk=disk data=disk)
TIDEMARK_API_KEY=$(as_admin api-key create scheduler --write rl --sign-grants 2>/dev/null)
export TIDEMARK_API_KEY TIDEMARK_AGENT=https://vm@127.0.0.1:$port
quietly() { tidemark "$@" >/dev/null; }
quietly volume open rl@start --grant "$(tidemark grant sign --host vm --new-sandbox rl/start --from "$image")"
quietly volume start rl@start counter
quietly volume suspend rl@start

measure() {
	for repeat in $(seq "$repeats"); do
		for client in "Command bash $here/calls.sh" "Go ./calls" "Python python3 -B $here/calls.py" "TypeScript node calls.mjs"; do
			${client#* } "${client%% *}-$1-$repeat" | sed "s/^/$1 ${client%% *} /" >>timings
		done
	done
}
measure 1
for batch in {1..10}; do quietly sandbox fork rl/start rl/idle-"$batch"-{1..1000} --label idle="$batch"; done
quietly volume open rl@idle --grant "$(tidemark grant sign --host vm --snapshot "$image" --namespace rl)"
for batch in 1 2; do quietly volume fork rl@idle rl@idle-"$batch"-{1..250} --as-is; done
measure 10000

python3 - <<-'END'
	import collections, statistics
	times = collections.defaultdict(lambda: collections.defaultdict(lambda: collections.defaultdict(list)))
	for line in open("timings"):
	    size, client, ms, call = line.rstrip().split(" ", 3)
	    times[call][client][size].append(float(ms))
	print("| |", " | ".join(next(iter(times.values()))), "|")
	for call, clients in times.items():
	    cells = (", ".join(f"{statistics.median(ms):.0f}" for ms in sizes.values()) for sizes in clients.values())
	    print("|", call, "|", " | ".join(cells), "|")
END
