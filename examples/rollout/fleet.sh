#!/usr/bin/env bash
# Starts a cluster with TLS and three agents on this machine, saves a Debian guest as the sandbox rl/start,
# and runs a command with that name and the agents' URLs as its last arguments. It needs root and `make build guest`.
#
#   PYTHONPATH=sdk/python/src examples/rollout/fleet.sh python3 examples/rollout/rollout.py
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
guest=$here/../../.tools/vm
PATH=$PATH:$here/../../bin
dir=$(mktemp -d)
agents=() urls=()

finish() {
	for state in "$dir"/state-*; do
		for volume in "$dir/mount-${state##*-}"/*; do
			[ ! -d "$volume" ] || tidemark volume close "${volume##*/}" --discard --agent "$state" &>/dev/null || true
		done
	done
	[ ${#agents[@]} = 0 ] || { kill "${agents[@]}" && wait "${agents[@]}"; } || true
	kill "$cluster" && wait "$cluster" || true
	rm -rf "$dir"
}

tidemark up --secure --dir "$dir/cluster" --port 0 &>"$dir/cluster.log" &
cluster=$!
trap finish EXIT
export TIDEMARK_CLUSTER=$dir/cluster/cluster.json TIDEMARK_AUTHORITY=$dir/cluster/certs/authority.crt
as_admin() { TIDEMARK_CREDENTIAL=$dir/cluster/certs/admin.pem tidemark "$@"; }
until as_admin status &>/dev/null; do kill -0 "$cluster" && sleep 0.2; done

# Under emulation on a busy machine, the guest's kernel must not judge its own clocks.
cat >"$dir/machines.toml" <<EOF
[debian]
vmm = "qemu"
command = [
  "qemu-system-x86_64", "-M", "microvm", "-accel", "tcg", "-nodefaults", "-no-reboot", "-display", "none", "-serial", "stdio",
  "-kernel", "$guest/kernel", "-initrd", "$guest/initrd",
  "-append", "console=ttyS0 loglevel=1 panic=-1 init_on_free=1 nowatchdog no_timer_check tsc=reliable tsc_early_khz=2000000",
  "-drive", "id=disk,if=none,format=raw,file=disk", "-device", "virtio-blk-device,drive=disk",
]
EOF

for n in 1 2 3; do
	port=$(python3 -c 'import socket; print(socket.create_server(("127.0.0.1", 0)).getsockname()[1])')
	tidemark certs issue host "vm-$n" --dir "$dir/cluster/certs" --out "$dir/vm-$n.pem" &>/dev/null
	tidemark agent --mount "$dir/mount-$n" --state "$dir/state-$n" --credential "$dir/vm-$n.pem" \
		--machines "$dir/machines.toml" --listen "127.0.0.1:$port" &>"$dir/agent-$n.log" &
	agents+=($!) urls+=("https://vm-$n@127.0.0.1:$port")
done

# The guest's init runs /server.py, which becomes our service.
cp --sparse=always "$guest/disk" "$dir/disk"
(cd "$here" && debugfs -w -f - "$dir/disk" &>/dev/null) <<<$'rm server.py\nwrite guest.py server.py'
truncate -s 256M "$dir/memory"
image=$(as_admin push --namespace rl memory="$dir/memory" disk="$dir/disk")
TIDEMARK_API_KEY=$(as_admin api-key create scheduler --write rl --sign-grants 2>/dev/null)
export TIDEMARK_API_KEY

first() { tidemark volume "$@" --agent "${urls[0]}" >/dev/null; }
first open rl@start --grant "$(tidemark grant sign --host vm-1 --new-sandbox rl/start --from "$image")"
first start rl@start debian
first ask rl@start 'cksum </dev/null'
first suspend rl@start

"$@" rl/start "${urls[@]}"
