package api

import (
	"iter"
	"strconv"
	"strings"
)

// GroupHeader names the group of each shard on which a reply rests, as in "0:1048577,3:2097153". A reply
// with a lower group than its client has seen is from nodes that have been deposed, and counts as none.
const GroupHeader = "Tidemark-Group"

// FormatGroup returns one item of GroupHeader.
func FormatGroup(shard uint32, group uint64) string {
	text := strconv.AppendUint(make([]byte, 0, 32), uint64(shard), 10)
	return string(strconv.AppendUint(append(text, ':'), group, 10))
}

// ParseGroups yields the shards and groups in GroupHeader, and skips whatever is malformed.
func ParseGroups(text string) iter.Seq2[uint32, uint64] {
	return func(yield func(uint32, uint64) bool) {
		for item := range strings.SplitSeq(text, ",") {
			before, after, _ := strings.Cut(item, ":")
			shard, badShard := strconv.ParseUint(before, 10, 16)
			group, badGroup := strconv.ParseUint(after, 10, 64)
			if badShard != nil || badGroup != nil {
				continue
			}
			if !yield(uint32(shard), group) {
				return
			}
		}
	}
}
