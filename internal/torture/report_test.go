package torture

import (
	"strings"
	"testing"
	"time"
)

func TestTheReportsCommandRepeatsTheRun(t *testing.T) {
	o := Defaults()
	o.RebuildKiB, o.Patience = 64, 5*time.Minute
	for _, flag := range []string{"--rebuild-kib 64", "--patience 5m"} {
		if !strings.Contains(o.command(), flag) {
			t.Errorf("%s is missing from %q", flag, o.command())
		}
	}
}
