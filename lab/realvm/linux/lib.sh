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
		((SECONDS < deadline)) || fail "gave up waiting for $*"
		sleep 0.2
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

# load [RESUME] loads the volume's VM, and by default resumes it.
load() {
	fc PUT /snapshot/load '{"snapshot_path": "state", "mem_backend": {"backend_type": "File", "backend_path": "memory"},
		"track_dirty_pages": true, "resume_vm": '${1:-true}'}'
}

try_checkpoint() { tidemark volume checkpoint $VM --firecracker /run/$VM.sock --timeout 300s "$@"; }

# checkpoint [FLAG...] sets SNAPSHOT.
checkpoint() {
	SNAPSHOT=$(try_checkpoint "$@")
	say "$VM is saved as $SNAPSHOT"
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

# move NAME takes the VM's last checkpoint, and resumes it under that name on a new host.
move() {
	pause
	checkpoint --last
	close
	new_host
	volume open $1 $SNAPSHOT
	load
	check
}
