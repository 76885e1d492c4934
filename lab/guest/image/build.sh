#!/usr/bin/env bash
# Makes DIR/kernel, DIR/initrd and DIR/disk from Debian's packages. They are
# only unpacked, so nothing is installed on this machine.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
mkdir -p "$1" && cd "$1"
rm -rf work && mkdir -p work/{boot,archives/partial,initrd/{bin,dev,modules,root},root} && cd work

download() {
	local kernel as_me=(-qq -o APT::Sandbox::User="$(id -un)")
	kernel=$(apt-cache depends linux-image-cloud-amd64 | awk '/Depends: linux-image/ { print $2; exit }') &&
		(cd boot && apt-get download "${as_me[@]}" "$kernel" busybox-static) &&
		# With an empty status file, apt fetches every dependency too.
		apt-get install "${as_me[@]}" --yes --download-only --no-install-recommends \
			-o Debug::NoLocking=1 -o Dir::State::status=/dev/null -o Dir::Cache::archives="$PWD/archives" \
			base-files dash coreutils findutils grep gzip tar git python3
}
download || { apt-get update && download; }
for package in boot/*.deb; do dpkg-deb -x "$package" boot/unpacked; done
for package in archives/*.deb; do dpkg-deb -x "$package" root; done

cp "$(find boot/unpacked -path '*/bin/busybox' -type f)" initrd/bin/
install -m 755 "$here/init" initrd/
# Later kernels have some of these built in, and compress the rest.
find boot/unpacked -regextype posix-extended -regex '.*/virtio(_ring|_mmio|_blk)?\.ko(\.xz)?' -exec cp {} initrd/modules/ \;
find initrd/modules -name '*.xz' -exec initrd/bin/busybox unxz {} \;
(cd initrd && find . | bin/busybox cpio -o -H newc) >initrd.cpio

# This is what the packages' own installation scripts would have done.
mkdir -p root/{dev,proc,tmp,work}
echo 'root:x:0:0:root:/root:/bin/sh' >root/etc/passwd
python3 -m compileall -q -s root -p / root/usr/lib/python3.*/ >/dev/null || true
install -m 755 "$here/server.py" root/
mke2fs -q -t ext4 -b 4096 -E lazy_itable_init=0,lazy_journal_init=0 -d root disk 2G

cp boot/unpacked/boot/vmlinuz-* ../kernel
mv initrd.cpio ../initrd
mv disk .. && cd .. && rm -rf work
