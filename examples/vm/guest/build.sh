#!/usr/bin/env bash
# Makes DIR/kernel and DIR/initrd from Debian's cloud kernel and BusyBox. The
# packages are only unpacked, so the machine's own boot is not touched.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
mkdir -p "$1" && cd "$1"
rm -rf work && mkdir -p work/root/{bin,dev,modules} && cd work

download() {
	local kernel
	kernel=$(apt-cache depends linux-image-cloud-amd64 | awk '/Depends: linux-image/ { print $2; exit }') &&
		apt-get download -qq -o APT::Sandbox::User="$(id -un)" "$kernel" busybox-static
}
download || { apt-get update && download; }
for package in *.deb; do dpkg-deb -x "$package" unpacked; done

cp "$(find unpacked -path '*/bin/busybox' -type f)" root/bin/
install -m 755 "$here/init" root/
# Later kernels have some of these built in, and compress the rest.
find unpacked -regextype posix-extended -regex '.*/virtio(_ring|_mmio|_blk)?\.ko(\.xz)?' -exec cp {} root/modules/ \;
find root/modules -name '*.xz' -exec root/bin/busybox unxz {} \;

cp unpacked/boot/vmlinuz-* ../kernel
(cd root && find . | bin/busybox cpio -o -H newc) >initrd
mv initrd .. && cd .. && rm -rf work
