# The tests run this before the commands of docs/how-to/firecracker.md, with either guest.

# A released Firecracker is linked statically. Any other needs its libraries in the jail, and may be given a filter.
jailer() {
	for library in $LIBRARIES; do cp -L --parents "$library" "$ROOT"; done
	local wrapper=$(command -v firecracker)
	local unfiltered=${wrapper%/*}/unfiltered
	[ -d "$unfiltered" ] || exec jailer "$@"
	cp "$unfiltered/filter" "$ROOT"
	exec jailer "${@/#$wrapper/$unfiltered/firecracker}" -- --seccomp-filter /filter
}

verdicts() { grep -ac 'verdict: ' "/run/$1.log" || true; }

# verify_guest VM waits for a check that began after this call.
verify_guest() {
	local enough=$(($(verdicts "$1") + 2)) deadline=$((SECONDS + 300))
	until (($(verdicts "$1") >= enough)); do
		kill -0 "$(cat "/run/$1.pid")"
		((SECONDS < deadline))
		sleep 0.1
	done
	if grep -a 'verdict: wrong' "/run/$1.log"; then exit 1; fi
	echo "[$SECONDS s] $1 is right"
}

# after_block STATUS runs after each block of the guide.
after_block() {
	[ "$1" = 0 ]
	for file in /run/vm*.pid; do
		if [ -e "$file" ]; then verify_guest "$(basename "$file" .pid)"; fi
	done
}

# after_guide resumes the checkpoints that the guide takes last: that of the jail, and the pushed one.
after_guide() {
	stop vm5
	for name in box local; do
		VOLUME=$(tidemark volume open $name --sandbox acme/$name)
		start $name "$VOLUME"
		attach $name
		verify_guest $name
		stop $name
	done
	if grep -a 'not tracked' /run/*.log; then exit 1; fi
}
