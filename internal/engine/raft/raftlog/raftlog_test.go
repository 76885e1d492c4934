package raftlog

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	pb "github.com/lni/dragonboat/v4/raftpb"

	"github.com/tidemark/tidemark/internal/cluster"
	"github.com/tidemark/tidemark/internal/engine/raft/fuse"
	"github.com/tidemark/tidemark/internal/engine/raft/marks"
)

func openLog(dir string) (*Log, error) {
	f := fuse.New()
	return fuse.Get(f, func() (*Log, error) {
		return Open(Options{Dir: dir, Group: 1, ID: 1, Mark: new(marks.Mark), Fuse: f, Log: slog.Default(), Learn: func(cluster.Members) {}})
	})
}

// A limit on the size of files stands in for the full disk. It holds for the
// whole process, so no test here may run in parallel.
func TestATornLogSurvivesARepairThatRunsOutOfSpace(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir, crashed := t.TempDir(), t.TempDir()
	l, err := openLog(dir)
	must(err)
	for index := range uint64(20) {
		must(l.saveOwn(pb.State{Term: 1}, []pb.Entry{{Term: 1, Index: index + 1, Cmd: make([]byte, 1000)}}))
	}
	must(errors.Join(os.CopyFS(crashed, os.DirFS(dir)), l.Close()))
	paths, err := filepath.Glob(filepath.Join(crashed, "*", "*", "*.log"))
	must(err)
	info, err := os.Stat(paths[0])
	must(err)
	must(os.Truncate(paths[0], info.Size()-10))

	var limit syscall.Rlimit
	must(syscall.Getrlimit(syscall.RLIMIT_FSIZE, &limit))
	must(syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: 5000, Max: limit.Max}))
	_, err = openLog(crashed)
	must(syscall.Setrlimit(syscall.RLIMIT_FSIZE, &limit))
	if !errors.Is(err, syscall.EFBIG) {
		t.Fatalf("the repair gave %v", err)
	}

	l, err = openLog(crashed)
	must(err)
	defer l.Close()
	if end := l.Status().Log; end.Index != 19 {
		t.Errorf("the log ends at %+v, want entry 19", end)
	}
}
