#!/usr/bin/env bash
# run.sh IMAGES DIR boots an emulated host that has the files of DIR/root too. IMAGES is from images.sh.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd) images=$(realpath "$1")
cd "$2"
install -m 755 "$here/host-init" root/init
cp "$here/lib.sh" root
for program in $(find root/usr/bin -type f); do
	for library in $(ldd "$program" 2>/dev/null | grep -o '/[^ ]*'); do cp -L --parents "$library" root; done
done
(cat "$images/host.cpio" && cd root && find . | "$images/busybox" cpio -o -H newc 2>/dev/null) >initrd
mke2fs -q -t ext4 -O ^has_journal disk 30G >/dev/null

exec qemu-system-x86_64 -M q35 -accel tcg,thread=multi -cpu EPYC,+svm,+npt,check=off -smp 3 -m 6G \
	-nodefaults -display none -serial stdio -no-reboot -nic user,model=virtio-net-pci \
	-drive file=disk,if=virtio,format=raw,cache=unsafe -global virtio-net-pci.romfile= \
	-kernel "$images/kernel" -initrd initrd -append 'console=ttyS0 loglevel=3 panic=-1 mitigations=off cryptomgr.notests tsc=reliable'
