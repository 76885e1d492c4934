# A balloon, and memory that is plugged in and out.
PLUGGABLE=128
balloon() {
	fc PATCH /balloon '{"amount_mib": '$1'}'
	eventually fc_shows /balloon/statistics '"actual_mib":'$1
}
plug() {
	fc PATCH /hotplug/memory '{"requested_size_mib": '$1'}'
	eventually fc_shows /hotplug/memory '"plugged_size_mib":'$1,
}
pluggable_is_zeros() { cmp -s -i $((MIB << 20)):0 -n $((PLUGGABLE << 20)) memory /dev/zero; }

new_host
volume create booted memory=$((MIB + PLUGGABLE))MiB
configure
fc PUT /balloon '{"amount_mib": 0, "deflate_on_oom": true, "stats_polling_interval_s": 1}'
fc PUT /hotplug/memory '{"total_size_mib": '$PLUGGABLE'}'
boot
plug $PLUGGABLE
expect done memory 32
move plugged
if pluggable_is_zeros; then fail "the guest has not used the memory that was plugged in"; fi

say "Memory that was unplugged is zeros in the next snapshot."
expect done free
plug 0
move unplugged same_as_full
pluggable_is_zeros

say "A balloon takes parts of the mapping of the memory file, and gives them back. Memory is plugged in again."
checkpoint
balloon 32
checkpoint
balloon 0
plug $PLUGGABLE
expect done memory 32
move deflated same_as_full
