package torture

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/lab/torture/history"
)

func TestTheReportsCommandRepeatsTheRun(t *testing.T) {
	o := Defaults()
	o.RebuildKiB = 64
	o.Timeout = 5 * time.Minute
	for _, flag := range []string{"--rebuild-kib 64", "--patience 5m"} {
		if !strings.Contains(o.command(), flag) {
			t.Errorf("%s is missing from %q", flag, o.command())
		}
	}
}

func requireUnfinished(t *testing.T, dir, why string) {
	t.Helper()
	_, err := Judge(dir)
	report, _ := os.ReadFile(filepath.Join(dir, ReportName))
	first, _, _ := strings.Cut(string(report), "\n")
	if err == nil || !strings.HasPrefix(first, "THE RUN DID NOT FINISH") || !strings.Contains(first, why) {
		t.Errorf("%s: the error is %v, and the report begins %q", why, err, first)
	}
}

func TestARecordWithoutAnEndOrAnAuditDoesNotPass(t *testing.T) {
	for why, last := range map[string]history.Op{"no end": history.Inspection, "never reached its audit": history.End} {
		dir := t.TempDir()
		record, err := history.Create(filepath.Join(dir, historyName))
		if err != nil {
			t.Fatal(err)
		}
		record.Add(history.Event{Op: last, Result: history.OK})
		if err := record.Close(); err != nil {
			t.Fatal(err)
		}
		requireUnfinished(t, dir, why)
	}
}

func TestJudgingAgainRemembersWhatEndedARun(t *testing.T) {
	o := small(t)
	broken := errors.New("the script broke")
	if _, err := play(t.Context(), o, func(context.Context, *run) (bool, error) { return false, broken }); !errors.Is(err, broken) {
		t.Errorf("got %v", err)
	}
	requireUnfinished(t, o.Dir, broken.Error())
}

func TestARunThatMakesNoFaultsFails(t *testing.T) {
	o := small(t)
	o.Duration = time.Second // and there is no spare node
	o.Kinds = []string{"join"}
	if v, err := Run(t.Context(), o); err == nil {
		t.Errorf("it passed with %s", Summary(v))
	}
	requireUnfinished(t, o.Dir, "no faults")
}
