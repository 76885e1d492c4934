#!/bin/bash
# Made format-4.tar.gz, which must never be made again. Its arguments are the program of commit 8dea747, and the archive.
# The archive has the bucket, a node's file, and the SHA-256 of each file of each snapshot as that program restored it.
set -euo pipefail
old=$1 archive=$2
dir=$(mktemp -d)
cd "$dir"
"$old" up --dir up --nodes 1 --shards 2 --port 0 >/dev/null &
cluster=$!
trap 'kill $cluster 2>/dev/null || true; wait; rm -rf "$dir"' EXIT
until [ -f up/cluster.json ]; do sleep 0.2; done
export TIDEMARK_CLUSTER=up/cluster.json
TIDEMARK_HOLDER=$("$old" register host boot)
export TIDEMARK_HOLDER

push() {
	id=$("$old" push "$@")
	"$old" restore "$id" "out/$id" >/dev/null
	echo "$id"
}
put() { dd of="$1" bs=4096 seek="$2" conv=notrunc status=none; }

{ seq 100000; head -c 9000 /dev/urandom; } >disk
head -c 8192 /dev/urandom | put memory 3
base=$(push --namespace ci --label image=python disk=disk memory=memory)
"$old" name set python:base "$base"
truncate -r disk diff
head -c 4096 /dev/zero | put diff 1
head -c 4096 /dev/urandom | put diff 70
middle=$(push --parent "$base" --diff disk=diff)
head -c 5000 disk >short
"$old" name set python:short "$(push --parent "$middle" disk=short)"
"$old" snapshot delete --yes "$middle"
rm -r "out/$middle"
for fork in $(seq 24); do # The later forks of a popular parent go to other shards.
	echo "$fork" >state
	push --parent "$base" state=state
done
# This layer is uploaded in parts. Its chunks are all alike, so that the archive stays small.
head -c 20000 /dev/urandom >noise
for _ in $(seq 14); do cat noise; done >chunk
truncate -s 256K chunk
for _ in $(seq 440); do cat chunk; done >large
"$old" snapshot get --json "$(push disk=large)"
head -c 100 /dev/zero >raw
layer=$("$old" add disk=raw | grep -o 'l[0-9]*-[a-z0-9]*' | head -1)
"$old" name set raw:first "$("$old" publish "$layer")"
"$old" name set raw:second "$("$old" publish "$layer")"
"$old" backup take
kill $cluster
wait
(cd out && sha256sum -- */*) >sums
sed "s#$dir/up#/var/lib/tidemark#" up/node1.toml >node.toml
tar --owner 0 --group 0 -czf "$archive" sums node.toml -C up/store1 tidemark
