//go:build hardship

package systemclock

import (
	"net/http"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/local"
)

// Package net/http takes the Date of a reply from time.Now.
func TestTheSystemClockMoves(t *testing.T) {
	binary, err := Build(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	cluster, err := local.Start(t.Context(), local.Options{Binary: binary, Dir: t.TempDir(), Nodes: 1, Shards: 1})
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Close()
	node := cluster.Nodes()[0]
	for _, offset := range []time.Duration{3 * time.Hour, -3 * time.Hour, 0} {
		if err := Set(node.Config, offset); err != nil {
			t.Fatal(err)
		}
		deadline := time.Now().Add(time.Minute)
		for (offsetOf(t, node) - offset).Abs() > time.Minute {
			if time.Now().After(deadline) {
				t.Fatalf("the clock is off by %v, and not by %v", offsetOf(t, node), offset)
			}
			time.Sleep(50 * time.Millisecond)
		}
	}
}

func offsetOf(t *testing.T, node *local.Process) time.Duration {
	response, err := http.Get(node.URL + "/readyz")
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	date, err := http.ParseTime(response.Header.Get("Date"))
	if err != nil {
		t.Fatal(err)
	}
	return time.Until(date)
}
