#!/usr/bin/env bash
# Makes DIR/kernel and DIR/host.cpio, which has the emulated host's programs and the guest's files.
# Debian's packages are only unpacked, so nothing is installed on this machine.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
mkdir -p "$1" && cd "$1"
rm -rf work && mkdir -p work/{host/{bin,usr/bin,images,modules},guest/{bin,dev,proc,sys,pmem},initrd/{bin,dev,modules,root}} && cd work

# The agent needs Linux 6.9 to be killed under a running VM.
download() {
	local kernel
	kernel=$(apt-cache search --names-only '^linux-image-6\.12\..*-cloud-amd64$' | sort -V | tail -1 | cut -d' ' -f1)
	apt-get download -qq -o APT::Sandbox::User="$(id -un)" busybox-static "$kernel"
}
download || { apt-get update && download; }
for package in *.deb; do dpkg-deb -x "$package" unpacked; done
busybox=$(find "$PWD/unpacked" -path '*/bin/busybox' -type f)
for root in host guest initrd; do cp "$busybox" $root/bin; done

# modules DIR NAME... copies modules, and lists them in the order in which they are to be loaded.
modules() {
	for name in "${@:2}"; do
		xz -dc "$(find unpacked -name "$name.ko.xz")" >"$1/$name.ko"
		echo "$name" >>"$1/order"
	done
}
pack() { (cd "$1" && find . | "$busybox" cpio -o -H newc 2>/dev/null); }

# Firecracker needs the ELF file that is compressed inside the kernel. zstd fails at the bytes that follow it.
offset=$(LC_ALL=C grep -abo -m1 $'\x28\xb5\x2f\xfd' unpacked/boot/vmlinuz-* | sed -n '1s/:.*//p' | tr -dc 0-9)
tail -c +$((offset + 1)) unpacked/boot/vmlinuz-* | zstd -dcq >host/images/vmlinux 2>/dev/null || test -s host/images/vmlinux

modules initrd/modules virtio_mmio virtio_blk failover net_failover virtio_net virtio_balloon virtio_mem virtio-rng \
	vsock vmw_vsock_virtio_transport_common vmw_vsock_virtio_transport libnvdimm nd_btt nd_pmem nd_virtio virtio_pmem
install -m 755 "$here/guest-init" initrd/init
pack initrd >host/images/initrd

for name in $("$busybox" --list); do [ -e "guest/bin/$name" ] || ln -s busybox "guest/bin/$name"; done
gcc -O2 -Wall -static -pthread -o guest/checker "$here/checker.c"
CGO_ENABLED=0 go build -C "$here/../../../examples/refresh" -o "$PWD/guest/bin/refresh"
mke2fs -q -t ext4 -b 4096 -E lazy_itable_init=0,lazy_journal_init=0 -d guest host/images/rootfs.ext4 64M >/dev/null
mke2fs -q -t ext4 -b 4096 -E lazy_itable_init=0,lazy_journal_init=0 host/images/pmem.ext4 32M >/dev/null

modules host/modules virtio_blk failover net_failover virtio_net irqbypass kvm kvm-amd tun
gcc -O2 -Wall -static -o host/usr/bin/peer "$here/peer.c"
for name in bash curl cp cmp date dd; do
	program=$(type -P $name)
	cp "$program" host/usr/bin
	ldd "$program" | grep -o '/[^ ]*' | xargs cp -L --parents -t host
done

cp "$busybox" ../busybox
cp unpacked/boot/vmlinuz-* ../kernel
pack host >host.cpio
mv host.cpio .. && cd .. && rm -rf work
