# A sandbox boots, moves, outlives kills of the agent, and is forked. Then the guest's check is shown to fail.
new_host
volume create booted memory=${MIB}MiB
configure
boot
pause
checkpoint --last --save-as acme/box
close
new_host
volume open vm --sandbox acme/box
attach
check

say "The agent is killed between two checkpoints, and during one."
kill -9 $(server_pid)
checkpoint
older=$SNAPSHOT
snapshots() { grep -ac snapshot_type /run/$VM.vmm.log; }
server=$(server_pid) before=$(snapshots)
try_checkpoint >/dev/null &
caller=$!
while [ $(snapshots) = $before ]; do kill -0 $caller; done
kill -9 $server
wait $caller
fc_shows / Running
check
close --discard

say "Two forks get their own randomness and the host's time."
declare -A drawn
new_host
for fork in fork1 fork2; do
	tidemark sandbox fork acme/box acme/$fork >/dev/null
	volume open $fork --sandbox acme/$fork
	attach
	check
	sent=$(date +%s)
	(($(ask sh date +%s) < sent)) || fail "the fork's clock was not behind"
	in_guest "echo $(date +%s.%N) $(head -c 32 /dev/urandom | base64) | refresh"
	shown=$(ask sh date +%s)
	((sent <= shown && shown <= $(date +%s))) || fail "the fork's time is $shown, and was set to $sent"
	drawn[$(ask sh 'head -c 16 /dev/urandom | xxd -p')]=$fork
	pause
done
[ ${#drawn[@]} = 2 ]

say "The guest sees one wrong byte in its memory, one on its disk, and a disk of another moment."
fc PATCH /vm '{"state": "Resumed"}'
address=$(ask where 1000)
checkpoint
close --discard
tidemark restore $older /var/lib/older disk >/dev/null
tidemark restore $SNAPSHOT /var/lib/right >/dev/null
# flip FILE OFFSET
flip() { dd if=$1 bs=1 skip=$2 count=1 status=none | tr '\000-\377' '\001-\377\000' | dd of=$1 bs=1 seek=$2 conv=notrunc status=none; }
for harm in memory disk moment; do
	cp -r /var/lib/right /var/lib/$harm
	cd /var/lib/$harm
	case $harm in
	memory) flip memory $((address + 77)) ;;
	disk) # A block in the middle of those that the guest has changed belongs to one of its files.
		flip disk $(cmp -l disk $IMAGES/rootfs.ext4 | head -n 400000 | tail -n 1 | awk '{ print $1 }') ;;
	moment) cp /var/lib/older/disk disk ;;
	esac
	launch harmed-$harm
	load
	expect wrong check
	say "$VM has seen it"
	stop
done
