package auth

import (
	"context"
	"log/slog"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/security/certs"
)

func TestARevokedKeyTakesNoPlacesFromItsSuccessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := start(t, &outside{revoked: []string{"old"}}, t.TempDir())
		call := func(id string) error {
			who := caller(certs.User, id)
			who.Namespaces = []string{"acme"}
			v, _, err := g.admitRequest(httptest.NewRequest("POST", api.RepositoryServicePinProcedure, nil), who)
			if err == nil {
				err = g.authenticate(who)
			}
			v.end(err)
			return err
		}
		var workers sync.WaitGroup
		defer workers.Wait()
		for range 500 {
			workers.Go(func() { wantReason(t, "the revoked key", call("old"), api.Unauthenticated) })
		}
		synctest.Wait()
		began := time.Now()
		wantReason(t, "the new key", call("new"), "")
		if waited := time.Since(began); waited > 0 {
			t.Errorf("the new key waited for %v", waited)
		}
	})
}

func TestFeedsThatWaitForADeadShardDelayNoOtherListing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := start(t, &outside{}, t.TempDir())
		list := func(call string, takes time.Duration) {
			v, listing, err := g.admitRequest(httptest.NewRequest("POST", call, nil), caller(certs.User, "scheduler"))
			wantReason(t, call, err, "")
			time.Sleep(takes)
			v.end(nil)
			listing.End()
		}
		var feeds sync.WaitGroup
		defer feeds.Wait()
		for range 48 {
			feeds.Go(func() { list(api.TenantServiceListEventsProcedure, 2*time.Second) })
		}
		time.Sleep(3 * time.Second)
		began := time.Now()
		list(api.RepositoryServiceListHoldersProcedure, 0)
		if waited := time.Since(began); waited > 5*time.Second {
			t.Errorf("a listing of holders waited for %v", waited)
		}
	})
}

// A longList is a bucket whose revocations take ten pages, of a second each.
type longList struct{ outside }

func (*longList) Revoked(ctx context.Context) ([]string, error) {
	clock.Sleep(ctx, 10*time.Second)
	return nil, ctx.Err()
}

func TestANodeServesAlthoughListingTheRevocationsTakesLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := &longList{}
		g := New(Options{Catalog: o, Bucket: o, Dir: t.TempDir(), Log: slog.Default()})
		for range 10 {
			_, _ = g.revoked.refresh(t.Context())
		}
		if err := g.authenticate(caller(certs.Admin, "admin")); err != nil {
			t.Errorf("after ten tries with the store up: %v", err)
		}
	})
}

func TestANewHostIsLearntWhileTheFileOfHostsHangs(t *testing.T) {
	h := newHosts(&outside{hosts: []string{"a"}})
	h.path = filepath.Join(t.TempDir(), "hosts")
	if err := syscall.Mkfifo(h.path, 0o600); err != nil { // Opening it for writing hangs until it has a reader.
		t.Fatal(err)
	}
	caughtUp := make(chan error, 1)
	go func() { caughtUp <- h.catchUp() }()
	defer func() { // A save that is still to open the file would make it again while the directory is removed.
		reader, err := os.OpenFile(h.path, os.O_RDWR, 0)
		if err != nil {
			t.Fatal(err)
		}
		defer reader.Close()
		<-h.saves.Join(h.save).Done
	}()
	var err error
	select {
	case err = <-caughtUp:
	case <-time.After(2 * time.Second):
		t.Fatal("catching up with shard 0 waits for the disk")
	}
	if host, _ := (HostList{h}).Known(1); err != nil || host != "a" {
		t.Errorf("the holder has the host %q (%v)", host, err)
	}
}
