package inspect

import "github.com/tidemark/tidemark/internal/catalog/schema"

// RandomSerial returns a serial after which a scan of the layers or the snapshots may begin.
// A pass can take months, and changes of leader must not keep it among the oldest rows.
//
// Nearly all serials are unused: a repository's blocks begin far above 0, and each epoch
// uses only a short stretch of its own. So it chooses a block that has rows, and then a place among those.
func RandomSerial(v *schema.View, table schema.Key, state schema.State, randomBelow func(uint64) uint64) uint64 {
	const tries = 64
	firstFrom := func(serial uint64) uint64 {
		for _, k := range v.Keys(table.Serial(serial), table.End(), 1) {
			return k.LastSerial()
		}
		return 0
	}
	oldest := schema.BlockOf(firstFrom(0))
	var first uint64
	// A cold start leaves blocks out. Without more tries, the block after such a gap would be favoured.
	for range tries {
		block := oldest + randomBelow(max(schema.BlockOf(state.NextSerial()), oldest)-oldest+1)
		first = firstFrom(schema.FirstSerial(block))
		if schema.BlockOf(first) == block {
			break
		}
	}
	if first == 0 {
		return 0
	}
	inBlock := func(serial uint64) bool { return serial != 0 && schema.BlockOf(serial) == schema.BlockOf(first) }
	width := schema.FirstSerial(1)
	for width > 1 && !inBlock(firstFrom(first+width/2)) {
		width /= 2
	}
	return first - 1 + randomBelow(width)
}
