# shellcheck shell=bash
# See run.sh.
set -euo pipefail
name=$1 vm=rl@$1

timed() {
	local began=${EPOCHREALTIME/./}
	"${@:2}" >said 2>errors || { cat errors >&2 && exit 1; }
	echo "$(((${EPOCHREALTIME/./} - began) / 1000)) $1"
}

run() {
	tidemark volume open "$vm" --grant "$(tidemark grant sign --host vm --new-sandbox "rl/$name.vm" --from rl/start --may-roll-back)"
	tidemark volume start "$vm" counter
}

timed "create 1" tidemark sandbox fork rl/start "rl/$name" --label "only=$name"
timed "list 1 by label" tidemark sandbox list rl --label "only=$name"
timed "create 1,000" tidemark sandbox fork "rl/$name" "rl/$name-"{1..1000}
timed "list 1,000 by parent" tidemark sandbox list rl --parent "rl/$name"
timed "delete 1,000" tidemark sandbox delete "rl/$name-"{1..1000} --now
timed "delete 1" tidemark sandbox delete "rl/$name" --now
timed run run
timed "ask 1 byte" tidemark volume ask "$vm" x
timed "ask 32 KiB" tidemark volume ask "$vm" "$(printf 'x%.0s' {1..32768})"
timed pause tidemark volume pause "$vm"
timed unpause tidemark volume unpause "$vm"
for size in "4 KiB" "64 MiB"; do
	head -c "${size// /}" /dev/urandom | dd of="volumes/$vm/data" bs=1M iflag=fullblock conv=notrunc status=none
	timed "capture $size" tidemark volume capture "$vm"
	step=$(cat said)
	timed "durable $size" tidemark volume wait "$vm" "$step"
done
timed "fork 1" tidemark volume fork "$vm" "$vm-0"
timed "fork 256" tidemark volume fork "$vm" "$vm-"{1..256}
close_all() { printf '%s\n' "$vm-"{0..256} | xargs -P 8 -n 1 tidemark volume close --discard; }
timed "close 257, eight at once" close_all
timed "roll back" tidemark volume rollback "$vm" --capture "$step"
timed start tidemark volume start "$vm" counter
timed stop tidemark volume stop "$vm"
tidemark volume close "$vm" --discard >/dev/null
tidemark sandbox delete "rl/$name.vm" --now &>/dev/null
