package server

import (
	"errors"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/collector"
)

func TestAResumeWaitsWhileAnAlarmRings(t *testing.T) {
	local := &Local{Collector: &collector.Collector{Trouble: func() error { return errors.New("replicas differ") }}}
	_, err := local.ResumeCollector(t.Context(), &api.ResumeCollectorRequest{})
	if api.ReasonOf(err) != api.Unavailable || !strings.Contains(err.Error(), "replicas differ") {
		t.Errorf("got %v, want unavailable, and why", err)
	}
}
