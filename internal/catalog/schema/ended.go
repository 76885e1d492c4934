package schema

import (
	"time"

	"github.com/tidemark/tidemark/internal/engine"
)

// Ended has the rows of which a busy shard gathers an hour's worth: tokens' records and tombstones.
var Ended = engine.Ended{Tables: string([]byte{TableLayer, TableSnapshot, TableToken, TableTombstone}), Is: hasEnded}

// FreshTokens is how old a token must be to have ended. Every call looks its token up, and that needs
// no disk only if the token is later than all that are there.
const FreshTokens = 2 * time.Minute

// hasEnded reads only a row's first byte, which is a layer's state, or has a snapshot's flags.
func hasEnded(key, value []byte, now time.Time) bool {
	const deletedFlag = 1
	switch key[0] {
	case TableLayer:
		return len(value) > 0 && LayerState(value[0]) == Deleted
	case TableSnapshot:
		return len(value) > 0 && value[0]&deletedFlag != 0
	case TableToken:
		return Key(key).TokenAt(1).UnixMilli() < now.UnixMilli()-FreshTokens.Milliseconds()
	}
	return key[0] == TableTombstone
}

// Skim is Scan for a pass over one large table, on the terms of engine.Skimmer.
func (v *View) Skim(from, to Key, visit func(k, data []byte) (goOn bool)) {
	if v.err == nil {
		v.Fail(engine.Skim(v.Reader, from, to, visit))
	}
}

// AvoidDisk makes a read that would wait for the disk fail instead, with the result of onMiss, which is not nil.
func (v *View) AvoidDisk(onMiss func() error) {
	if tiered, ok := v.Reader.(engine.Tiered); ok {
		v.quick = tiered.Hot(onMiss)
		v.Reader = v.quick
	}
}
