#!/bin/sh
# Runs a machine's Firecracker under the jailer; see docs/how-to/machines.md. The agent adds the last two arguments.
#
#   jail.sh FIRST_UID KERNEL_DIR --api-sock SOCKET
#
# Each VM gets a user of its own, from the 60,000 that begin at FIRST_UID. It sees only its volume, and KERNEL_DIR.
set -eu
# The mounts must be this VM's alone, because the agent later deletes its directory.
[ "$1" = --unshared ] || exec unshare --mount --propagation private "$0" --unshared "$@"
user=$(($2 + TIDEMARK_VOLUME_ID % 60000)) kernels=$3 socket=$5
root=$PWD/firecracker/vm/root
umask 022

set -- * # These are links to the volume's files.
volume=$(dirname "$(readlink "$1")")
mkdir -p "$root$volume" "$root$kernels"
cp -P -- "$@" "$root"
mount --bind "$volume" "$root$volume"
mount --bind -o ro "$kernels" "$root$kernels"
ln -s "$root/run/firecracker.socket" "$socket"
exec jailer --id vm --exec-file "$(command -v firecracker)" --uid "$user" --gid "$user" --chroot-base-dir "$PWD"
