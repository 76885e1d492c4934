# The functions of the scenarios, which run in the emulated host. A scenario ends at its first failure.
# A VM has the name of its volume. Most functions act on the latest one, which is $VM.
set -Eeu
shopt -s inherit_errexit
trap 'say "$BASH_COMMAND has failed, at ${BASH_SOURCE[0]:-}:$LINENO"' ERR
trap '[ $? = 0 ] || tail -n 15 /run/*.log' EXIT

IMAGES=/images MIB=192 DRIVE_OPTIONS=
BOOT_ARGS='console=ttyS0 reboot=k panic=1 quiet mitigations=off cryptomgr.notests i8042.noaux i8042.nokbd memhp_default_state=online_movable'

say() { echo "[$SECONDS s] $*" >&2; }
fail() {
	say "FAILED: $*"
	exit 1
}

# eventually COMMAND... waits until the command succeeds.
eventually() {
	local deadline=$((SECONDS + 300))
	until "$@"; do
		((SECONDS < deadline)) || { show_progress; fail "gave up waiting for $*"; }
		sleep 0.2
	done
}

# show_progress tells a slow VM from one that hangs. It prints each thread's name, state, faults and times, and where it waits.
show_progress() {
	for _ in first second; do
		for thread in /proc/${PID:-$$}/task/*; do say "$(cut -d' ' -f2,3,10-16 $thread/stat) $(<$thread/wchan)"; done
		say "requests that wait for each agent:" $(cat /sys/fs/fuse/connections/*/waiting)
		sleep 5
	done
}

quietly() { "$@" >/dev/null 2>&1; }
fc() { curl -sS --fail-with-body --unix-socket /run/$VM.sock -X "$1" "http://localhost$2" ${3:+-d "$3"}; }
fc_shows() { [[ $(fc GET $1) = *"$2"* ]]; }
pause() { fc PATCH /vm '{"state": "Paused"}'; }

# new_host starts an agent with an empty cache, on which the next volume is made.
new_host() {
	local name=host$SRANDOM
	export TIDEMARK_AGENT=/var/lib/$name/agent.sock
	(cd / && exec taskset ff tidemark agent --mount /mnt/$name --state /var/lib/$name --host $name >/run/$name.log 2>&1) &
	eventually test -S $TIDEMARK_AGENT
}
server_pid() { tidemark agent status --json | grep -oiE 'server_?pid": *[0-9]+' | tr -dc 0-9; }

# volume create|open NAME ARGUMENT... makes a volume, and starts a Firecracker in it.
volume() {
	local dir
	dir=$(tidemark volume "$@")
	cd "$dir"
	launch $2
}

# launch NAME starts a Firecracker in the current directory. Its console reads from a pipe.
launch() {
	VM=$1
	mkfifo /run/$VM.in
	touch /run/$VM.vmm.log
	firecracker --api-sock /run/$VM.sock --log-path /run/$VM.vmm.log <>/run/$VM.in >/run/$VM.log 2>&1 &
	PID=$!
	eventually quietly fc GET /
}

configure() {
	attach
	cp --sparse=always $IMAGES/rootfs.ext4 disk
	fc PUT /machine-config '{"vcpu_count": 1, "mem_size_mib": '$MIB', "track_dirty_pages": true}'
	fc PUT /boot-source '{"kernel_image_path": "'$IMAGES'/vmlinux", "initrd_path": "'$IMAGES'/initrd", "boot_args": "'"$BOOT_ARGS"'"}'
	fc PUT /drives/root '{"drive_id": "root", "path_on_host": "disk", "is_root_device": true, "is_read_only": false'"$DRIVE_OPTIONS"'}'
}

boot() {
	fc PUT /actions '{"action_type": "InstanceStart"}'
	eventually answer boot >/dev/null
	say "$VM has booted"
}

# attach [FLAG...] attaches the agent, which loads the volume's VM if it has one.
attach() { tidemark volume firecracker $VM /run/$VM.sock --timeout 300s "$@" >/dev/null; }

# load resumes the VM of a plain directory.
load() {
	fc PUT /snapshot/load '{"snapshot_path": "state", "mem_backend": {"backend_type": "File", "backend_path": "memory"},
		"track_dirty_pages": true, "resume_vm": true}'
}

try_checkpoint() { tidemark volume checkpoint $VM --firecracker /run/$VM.sock --timeout 300s "$@"; }

# checkpoint [FLAG...] sets SNAPSHOT.
checkpoint() {
	SNAPSHOT=$(try_checkpoint "$@")
	say "$VM is saved as $SNAPSHOT"
	if grep 'not tracked' /run/host*.log | grep -v 'for plugging in'; then fail "a capture was not tracked"; fi
}

# same_as_full compares the memory that the last checkpoint has saved with Firecracker's own snapshot of the paused VM.
same_as_full() {
	fc PUT /snapshot/create '{"snapshot_type": "Full", "snapshot_path": "/tmp/state", "mem_file_path": "/tmp/memory"}'
	cmp /tmp/memory memory.diff
	rm /tmp/state /tmp/memory
}

stop() {
	kill -9 $PID
	wait $PID 2>/dev/null || true
	rm -f /run/vsock
}

# close [FLAG...] ends the VM, and closes its volume.
close() {
	stop
	cd /
	tidemark volume close $VM "$@" >/dev/null
}

# answer TAG prints the guest's answer to a command, and fails if there is none yet.
answer() {
	kill -0 $PID || fail "the Firecracker of $VM has ended"
	[[ $(</run/$VM.log) =~ @$1\ ([^;]*)\; ]] && echo "${BASH_REMATCH[1]% }"
}

# ask VERB ARGUMENT... gives checker.c a command, and prints its answer.
ask() {
	local tag=t$SRANDOM
	echo "$tag $*" 1<>/run/$VM.in
	eventually answer $tag
}

# expect ANSWER VERB ARGUMENT...
expect() {
	local answer
	answer=$(ask "${@:2}")
	[ "$answer" = "$1" ] || fail "$VM answers '${*:2}' with '$answer', and not with '$1'"
}
in_guest() { expect done sh "{ $*; } 2>&1 && echo done"; }

# check has the guest verify all its memory and files. It then makes this VM write other things than its forks.
check() {
	expect right check
	expect done salt $SRANDOM
	say "$VM is right"
}

# move NAME [COMMAND] takes the VM's last checkpoint, runs the command, and resumes the VM under that name on a new host.
move() {
	pause
	checkpoint --last
	"${@:2}"
	close
	new_host
	volume open $1 $SNAPSHOT
	attach
	check
}
