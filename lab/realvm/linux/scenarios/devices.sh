# A network device under traffic, vsock, entropy, persistent memory, and an asynchronous drive with a write-back cache.
DRIVE_OPTIONS=', "io_engine": "Async", "cache_type": "Writeback"'
GUEST=192.168.7.2 MAC=06:00:00:00:00:02
tunctl -t tap0 >/dev/null
ip address add 192.168.7.1/24 dev tap0
ip link set tap0 up

# has_echoed FILE BYTES is true once the connection of that peer has verified more than so many bytes.
has_echoed() {
	local state bytes
	[ -s $1 ] && read -r state bytes <$1 || return
	[[ $state = open || $state = dialing ]] || fail "the connection of $1 is $state after $bytes bytes"
	((bytes > $2))
}
tcp_flows() { eventually has_echoed /run/tcp $(awk '{ print $2 + 65536 }' /run/tcp); }
vsock_connects() {
	local report=/run/vsock$SRANDOM
	(cd / && exec peer vsock /run/vsock $report) &
	eventually has_echoed $report 0
}

new_host
volume create booted memory=${MIB}MiB
configure
cp $IMAGES/pmem.ext4 pmem
fc PUT /pmem/pmem '{"id": "pmem", "path_on_host": "pmem"}'
fc PUT /vsock '{"guest_cid": 3, "uds_path": "/run/vsock"}'
fc PUT /network-interfaces/eth0 '{"iface_id": "eth0", "host_dev_name": "tap0", "guest_mac": "'$MAC'"}'
fc PUT /entropy '{}'
boot
in_guest "mount -t ext4 -o dax /dev/pmem0 /pmem && ip address add $GUEST/24 dev eth0 && ip link set eth0 up"
expect done mapped 16 /pmem/file

say "A TCP connection outlives moves and checkpoints, and vsock can be connected again after each."
(cd / && exec peer tcp $GUEST /run/tcp) &
traffic=$!
eventually has_echoed /run/tcp 0
vsock_connects
move moved
tcp_flows
vsock_connects
checkpoint
tcp_flows
vsock_connects
kill $traffic
expect 4096 sh 'head -c 4096 /dev/hwrng | wc -c'
close --discard

say "A VM that was loaded but not resumed is saved while packets arrive."
volume open loaded $SNAPSHOT
attach --paused
arp -i tap0 -s $GUEST $MAC
(cd / && exec ping -q -i 0.05 $GUEST >/dev/null) &
traffic=$!
checkpoint
fc_shows / Paused
kill $traffic
# Another snapshot would differ, because saving vsock writes to the memory. So we compare with the process itself.
address=$(awk -F- '/\/memory$/ { print $1; exit }' /proc/$PID/maps)
dd if=/proc/$PID/mem bs=1M iflag=skip_bytes skip=$((0x$address)) count=$MIB status=none | cmp - memory.diff
say "$VM is saved byte for byte"
close
new_host
volume open resumed $SNAPSHOT
attach
check
eventually quietly ping -c 1 -W 2 $GUEST
