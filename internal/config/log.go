package config

import (
	"cmp"
	"errors"
	"time"
)

// Log has the settings of the shards' logs in the bucket. A zero stands for the default.
type Log struct {
	// Spacing is the longest that a busy shard lets calls wait, so that one write to its log serves more of them (P2).
	// It trades the time of a publish against the bill for PUTs. See journal/increments.md.
	Spacing time.Duration `toml:"spacing,omitzero"`
	// BaseEvery is how often a shard's rows are copied to the bucket, unless its log outgrows them sooner.
	BaseEvery time.Duration `toml:"base_every,omitzero"`
	// Keep is how far back the log reaches. Two bases are kept whatever it says.
	Keep time.Duration `toml:"keep,omitzero"`
}

// OrDefaults returns the settings with no zero among them.
func (l Log) OrDefaults() Log {
	const day = 24 * time.Hour
	return Log{Spacing: cmp.Or(l.Spacing, 10*time.Millisecond), BaseEvery: cmp.Or(l.BaseEvery, day), Keep: cmp.Or(l.Keep, 7*day)}
}

func (l Log) check() error {
	l = l.OrDefaults()
	switch {
	case l.Spacing < time.Millisecond || l.Spacing > time.Second:
		return errors.New(`log.spacing: use a duration from "1ms" to "1s"`)
	case l.BaseEvery < time.Second:
		return errors.New(`log.base_every: use a duration of "1s" or more`)
	case l.Keep < time.Second:
		return errors.New(`log.keep: use a duration of "1s" or more`)
	}
	return nil
}
