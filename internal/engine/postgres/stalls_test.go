package postgres

import (
	"net"
	"strings"
	"testing"
	"time"
)

// The listener's connections are never accepted, like those of a host that is powered off.
func TestReadingTheShardsPassesASilentHost(t *testing.T) {
	d := startDatabase(t)
	d.shard(d.options("a", 1), 0)
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	d.check(err)
	defer silent.Close()
	_, port, _ := net.SplitHostPort(silent.Addr().String())
	shards := 0
	var unasked []error
	url := strings.Replace(d.DatabaseURL(d.primary), "@", "@localhost:"+port+",", 1)
	d.await("the second host is read", func() bool {
		unasked, err = ReadShards(t.Context(), url, func(StoredShard) error {
			shards++
			return nil
		})
		return err == nil
	})
	if shards != 1 || len(unasked) != 1 {
		t.Errorf("it read %d shards, and passed over %v", shards, unasked)
	}
}

// A base's view idles for as long as the store stalls.
func TestAViewMayIdleThroughAStallOfTheStore(t *testing.T) {
	d := startDatabase(t)
	s := d.shard(d.options("a", 1), 0)
	d.begin(s)
	v, err := s.View()
	d.check(err)
	defer v.Close()
	var limitMs int
	d.check(v.(*view).conn.QueryRow(t.Context(), `SELECT setting::int FROM pg_settings WHERE name = 'idle_in_transaction_session_timeout'`).Scan(&limitMs))
	if limit := time.Duration(limitMs) * time.Millisecond; limit != 0 && limit < time.Minute {
		t.Errorf("the database ends the view after %v", limit)
	}
}
