# shellcheck shell=bash
# This part of run.sh has a scheduler start a VM through the chart's agent, and promotes the chart's mirror.

# add_qemu DIR gives an image a QEMU and a firmware.
add_qemu() {
	local qemu modules=(/usr/lib/x86_64-linux-gnu/qemu/accel-tcg-x86_64.so)
	qemu=$(command -v qemu-system-x86_64)
	cp -L --parents "$qemu" "${modules[@]}" /usr/share/qemu/kvmvapic.bin "$1"
	libraries "$1" "$qemu"
	write_firmware "$1/firmware"
}

# write_firmware FILE writes the guest of internal/agent's tests, which answers each # with the next digit of a count.
write_firmware() {
	python3 - "$1" <<-END
		import sys
		code = bytes.fromhex("bafd03eca80174fb baf803ec 3c237509fe060010a000100430 3c737502b06e 3c6b750bb073eeb077eeb065eeb072 eeebcf")
		open(sys.argv[1], "wb").write((code.ljust(0xfff0, b"\0") + bytes.fromhex("e90d00")).ljust(0x10000, b"\0"))
	END
}

# write_machines FIRMWARE
write_machines() {
	cat >machines.toml <<-END
		[counter]
		vmm = "qemu"
		command = ["qemu-system-x86_64", "-M", "microvm", "-accel", "tcg,tb-size=16", "-nodefaults", "-display", "none", "-serial", "stdio",
		  "-bios", "$1", "-drive", "id=disk,if=none,format=raw,file=disk"]
	END
}

remotely() { as_scheduler volume "$@" --agent https://machine1@198.18.9.15:7402; }

start_counter() {
	remotely open acme@counter --grant "$(as_scheduler grant sign --host machine1 "$@")" >/dev/null
	await "the agent has started a VM in the VMs' pod" remotely start acme@counter counter
}

# want_count N WHAT asks the VM, and pauses it meanwhile because it never idles.
want_count() {
	remotely unpause acme@counter
	[ "$(remotely ask acme@counter '#')" = "$1" ]
	remotely pause acme@counter
	say "the VM counts on after $2"
}

check_drain_of_vms() {
	remotely unpause acme@counter
	kubectl drain machine1 --pod-selector app.kubernetes.io/component=vms >/dev/null 2>&1
	[ -z "$(on_agent tidemark agent drain --no-cordon)" ] # The hook has left nothing to save.
	kubectl uncordon machine1 >/dev/null
	start_counter --sandbox acme/counter
	want_count 5 "a drain"
	remotely suspend acme@counter >/dev/null
}

add_mirror_secret() {
	local store=(url "http://$gateway:7400" bucket tidemark access_key test-access secret_key test-secret-test-secret)
	{ echo '[[from]]' && printf '%s = "%s"\n' "${store[@]}" prefix first && echo '[[to]]' && printf '%s = "%s"\n' "${store[@]}" prefix second; } >mirror.toml
	kubectl create secret generic mirror --from-file mirror.toml
}

is_mirrored_since() { [ "$(on_node tidemark status --json | jq -s '.[0].shards[0].collector.mirrors[0].wholeUnixMs | tonumber')" -gt "$1" ]; }
has_succeeded() { kubectl wait "job/$1" --for condition=complete --timeout 10s; }

# check_promotion takes the first site away, and follows the guide. The guest has no other machine, so the same one stands in.
check_promotion() {
	kubectl uncordon machine1 >/dev/null
	await "the mirror has all that was saved" is_mirrored_since "$(date +%s%3N)"
	helm get values tidemark -o yaml >values.yaml
	helm uninstall tidemark >helm.log
	kubectl delete pods --all --grace-period 1 >/dev/null
	helm install second "$chart" -f values.yaml --set store.prefix=second,mirror.secret=,vms.machines=,secondSite=drill >helm.log
	kubectl create job drill --from cronjob/second-drill >/dev/null
	await "the drill has passed" has_succeeded drill
	helm upgrade second "$chart" --reuse-values --set secondSite=promote >helm.log
	await "the mirror is promoted" has_succeeded second-promote
	helm upgrade second "$chart" --reuse-values --set secondSite= >helm.log
	kubectl exec second-0 -c node -- env TIDEMARK_STATE=/tmp/commands tidemark restore acme/disks /tmp/restored >/dev/null
	[ "$(kubectl exec second-0 -c node -- cat /tmp/restored/note)" = drained ]
	say "the second site has the sandbox's last write"
}
