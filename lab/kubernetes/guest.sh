# shellcheck shell=bash
# This part of run.sh makes and starts the guest. A kubelet sets sysctls and makes top-level cgroups, so it never runs on this machine.

# libraries DIR PROGRAM... copies what the programs are linked to.
libraries() {
	for file in $(ldd "${@:2}" | grep -o '/lib[^ :]*' | sort -u); do
		install -D "$(realpath "$file")" "$1$file"
	done
}

# make_image writes an archive with two tags of one image. It has the product where the Dockerfile puts it, a shell and QEMU.
make_image() {
	mkdir -p image/{bin,tmp,usr/bin} oci
	cp "$debs/bin/busybox" image/bin/
	for applet in sh sleep cat env kill pidof; do ln -s busybox "image/bin/$applet"; done
	cp "$bin/tidemark" "$bin/kubernetes" image/usr/bin/
	libraries image "$bin/tidemark" "$bin/kubernetes"
	add_qemu image
	tar -C image -cf oci/layer.tar .
	layer=$(sha256sum <oci/layer.tar | cut -d' ' -f1)
	echo '{"architecture": "amd64", "os": "linux", "config": {"Entrypoint": ["/usr/bin/tidemark"]}, "rootfs": {"type": "layers", "diff_ids": ["sha256:'"$layer"'"]}}' >oci/tidemark.json
	sed 's|"/usr/bin/tidemark"|"/bin/sleep", "999999"|' oci/tidemark.json >oci/pause.json
	cat >oci/manifest.json <<-END
		[{"Config": "tidemark.json", "RepoTags": ["localhost/tidemark:1", "localhost/tidemark:2"], "Layers": ["layer.tar"]},
		 {"Config": "pause.json", "RepoTags": ["localhost/pause:1"], "Layers": ["layer.tar"]}]
	END
	tar -C oci -cf "$1" .
}

make_disk() {
	mkdir -p root/{bin,proc,sys,dev,run,tmp,var/lib,var/log,etc/cni/net.d,opt/cni/bin}
	make_image root/image.tar
	cp "$debs"/bin/busybox "$debs"/usr/bin/{containerd,containerd-shim-runc-v2,ctr} "$debs"/usr/sbin/runc "$(command -v kubelet)" root/bin/
	cp "$debs"/usr/lib/cni/{loopback,ptp,host-local} root/opt/cni/bin/
	libraries root root/bin/{runc,kubelet,containerd} root/opt/cni/bin/ptp
	install -m 755 "$here/guest-init" root/init
	kubeconfig "$gateway" >root/kubeconfig
	echo '127.0.0.1 localhost machine1' >root/etc/hosts
	echo 'root:x:0:0::/:/bin/sh' >root/etc/passwd
	echo 0123456789abcdef0123456789abcdef >root/etc/machine-id
	: >root/etc/resolv.conf
	cat >root/etc/cni/net.d/10-pods.conf <<-END
		{"cniVersion": "0.3.1", "name": "pods", "type": "ptp",
		 "ipam": {"type": "host-local", "subnet": "198.18.9.128/25", "routes": [{"dst": "0.0.0.0/0"}]}}
	END
	cat >root/containerd.toml <<-END
		version = 2
		[plugins."io.containerd.grpc.v1.cri"]
		sandbox_image = "localhost/pause:1"
	END
	cat >root/kubelet.yaml <<-END
		apiVersion: kubelet.config.k8s.io/v1beta1
		kind: KubeletConfiguration
		clusterDNS: [$gateway]
		clusterDomain: cluster.local
		makeIPTablesUtilChains: false
		imageGCHighThresholdPercent: 100
		evictionHard: {memory.available: 10Mi}
		authentication: {anonymous: {enabled: true}, webhook: {enabled: false}}
		authorization: {mode: AlwaysAllow}
	END
	mke2fs -q -t ext4 -d root disk.img 4G >/dev/null
	rm -r root image oci
}

make_initrd() {
	mkdir -p initrd/{bin,modules,dev,root}
	cp "$debs/bin/busybox" initrd/bin/
	local modules="virtio_ring virtio virtio_pci_modern_dev virtio_pci_legacy_dev virtio_pci virtio_blk failover net_failover virtio_net overlay fuse veth"
	for module in $modules; do # Some are built in.
		find "$debs" -name "$module.ko.xz" -exec cp {} initrd/modules/ \;
	done
	initrd/bin/busybox unxz initrd/modules/*
	cat >initrd/init <<-END
		#!/bin/busybox sh
		/bin/busybox --install -s /bin
		mount -t devtmpfs devtmpfs /dev
		for module in $modules; do [ ! -e /modules/\$module.ko ] || insmod /modules/\$module.ko; done
		until mount -t ext4 /dev/vda /root; do sleep 1; done
		exec switch_root /root /init
	END
	chmod +x initrd/init
	(cd initrd && find . | bin/busybox cpio -o -H newc) >initrd.cpio 2>/dev/null
}

start_guest() {
	make_disk
	make_initrd
	ip route add local 198.18.9.15 dev lo src 127.0.0.1 # QEMU takes the API server's calls to the kubelet there.
	# QEMU 7.2 sometimes runs stale code when the kernel patches itself, as it does while the guest starts. It then starts afresh.
	for _ in 1 2 3; do
		qemu-system-x86_64 -accel tcg -cpu max -smp 3 -m 3072 -nodefaults -display none -serial file:guest.log -no-reboot \
			-kernel "$debs"/boot/vmlinuz-* -initrd initrd.cpio -append 'console=ttyS0 quiet mitigations=off no_timer_check panic=-1' \
			-drive file=disk.img,format=raw,if=virtio,cache=unsafe,snapshot=on \
			-nic "user,model=virtio-net-pci,net=198.18.9.0/24,host=$gateway,ipv6=off,hostfwd=tcp:198.18.9.15:10250-198.18.9.15:10250"
		echo "the guest has ended"
	done >qemu.log 2>&1 &
}
