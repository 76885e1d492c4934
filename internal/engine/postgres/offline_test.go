package postgres

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/engine"
)

// The old primary is first in the URL.
func TestReadingTheShardsTakesNoOldPrimary(t *testing.T) {
	d := startDatabase(t)
	d.shard(d.options("a", 1), 0)
	d.failOver()
	url := d.withAllHosts("a", 1).Config.Postgres.URL
	read := func() (shards int, _ error) {
		_, err := ReadShards(t.Context(), url, func(StoredShard) error {
			shards++
			return nil
		})
		return shards, err
	}
	d.await("it refuses to choose between the primaries", func() bool { // On a busy machine, one may not answer in time.
		shards, err := read()
		return shards == 0 && err != nil && strings.Contains(err.Error(), "primaries; of "+d.primary.Listen+", "+d.standbys[0].Listen)
	})
	d.primary.Kill()
	d.await("the new primary is read", func() bool {
		shards, err := read()
		return shards == 1 && err == nil
	})
}

func TestAReaderChoosesTheServerThatLacksNothing(t *testing.T) {
	primary := func(term, index uint64) server {
		return server{ends: []engine.Position{{Term: 1, Index: 1}, {Term: term, Index: index}}}
	}
	standby := func(term, index uint64) server {
		s := primary(term, index)
		s.isStandby = true
		return s
	}
	const none = -1
	for name, c := range map[string]struct {
		servers []server
		want    int
	}{
		"a standby that lags is first":      {[]server{standby(2, 5), primary(2, 9)}, 1},
		"only standbys are left":            {[]server{standby(2, 5), standby(2, 9)}, 1},
		"two primaries":                     {[]server{primary(2, 5), primary(3, 9)}, none},
		"the new primary is down":           {[]server{primary(2, 5), standby(3, 9)}, none},
		"and the old one took a later term": {[]server{primary(4, 6), standby(3, 9)}, none},
		"a standby lacks a shard":           {[]server{{isStandby: true}, standby(2, 5)}, 1},
	} {
		for i := range c.servers {
			c.servers[i].address = string(rune('a' + i))
		}
		chosen, err := chooseServer(c.servers)
		if (err != nil) != (c.want == none) || err == nil && chosen.address != c.servers[c.want].address {
			t.Errorf("%s: it chose %q, and got %v", name, chosen.address, err)
		}
	}
}
