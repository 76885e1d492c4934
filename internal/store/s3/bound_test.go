package s3

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/config"
)

func TestReadsOfLayersTakeFewConnectionsAndHoldUpNothingElse(t *testing.T) {
	const bound = 2
	arrived := make(chan struct{}, 100)
	ctx, release := context.WithCancel(t.Context())
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Length", "0")
		if strings.HasSuffix(r.URL.Path, "hangs") {
			arrived <- struct{}{}
			<-ctx.Done()
		}
	}))
	defer server.Close()
	var reads sync.WaitGroup
	defer reads.Wait()
	defer release()
	s := clientOf(t, server.URL)
	s.transport.layerConns = bound
	s.glances.inUse = make(chan struct{}, bound)
	read := func(ctx context.Context, all *sync.WaitGroup) {
		all.Go(func() { _, _ = s.Head(ctx, LayersPrefix+"hangs") })
		all.Go(func() { Glance(ctx, s, []string{LayersPrefix + "hangs"}) })
	}
	for range bound {
		read(ctx, &reads)
		<-arrived
		<-arrived
	}

	briefly, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
	defer cancel()
	var more sync.WaitGroup
	read(briefly, &more)
	more.Wait()
	if len(arrived) > 0 {
		t.Error("a read got a connection beyond the bound")
	}
	_, record := s.Head(ctx, OwnPrefix+"record")
	_, probe := s.Head(Urgent(ctx), LayersPrefix+"absent")
	if err := errors.Join(record, probe); err != nil {
		t.Error(err)
	}
}

func TestManyBucketsLeaveMostDescriptorsFree(t *testing.T) {
	var descriptors syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors); err != nil {
		t.Fatal(err)
	}
	limit := int(descriptors.Cur)
	buckets := max(limit/256, 1)
	if conns := 2 * buckets * maxLayerConns(buckets); conns > limit/4 {
		t.Errorf("%d buckets may take %d of %d descriptors", buckets, conns, limit)
	}
}

func TestReadsOfSmallLayersLeaveSealsConnectionsInEachBucket(t *testing.T) {
	const buckets = 64
	conns := maxLayerConns(buckets)
	arrived := make(chan struct{}, conns)
	ctx, release := context.WithCancel(t.Context())
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Length", "0")
		if r.Method == http.MethodGet {
			arrived <- struct{}{}
			<-ctx.Done()
		}
	}))
	defer server.Close()
	var reads sync.WaitGroup
	defer reads.Wait()
	defer release()
	bucket, err := newOneOf(config.Store{URL: server.URL, Bucket: "bucket", AccessKey: "a", SecretKey: "s"}, buckets)
	if err != nil {
		t.Fatal(err)
	}
	for range conns {
		reads.Go(func() { HasBytes(ctx, bucket, LayersPrefix+"small", 0, [32]byte{}) })
	}
	for range conns / 2 {
		<-arrived
	}
	time.Sleep(200 * time.Millisecond) // The others take connections too, if they can.

	patiently, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	if heads := Glance(patiently, bucket, []string{LayersPrefix + "new"}); heads[0] == nil {
		t.Error("a seal gets no connection")
	}
}
