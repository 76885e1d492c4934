// Package storetest is the conformance suite for buckets.
package storetest

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/store/s3"
)

// Run checks all that s3.Bucket promises. The bucket need not be empty, and
// Run removes what it has written.
func Run(t *testing.T, b s3.Bucket) {
	for name, check := range map[string]func(trial){
		"Create":              trial.create,
		"CreateRace":          trial.createRace,
		"Replace":             trial.replace,
		"ReplaceRace":         trial.replaceRace,
		"Verify":              trial.verify,
		"Glance":              trial.glance,
		"Delete":              trial.delete,
		"OpenFrom":            trial.openFrom,
		"List":                trial.list,
		"ChurnInOnePrefix":    trial.churn,
		"PresignedTransfers":  trial.transfers,
		"PresignedPutIsBound": trial.boundPut,
		"PutChecksBytes":      trial.checkedPut,
		"PresignedURLExpires": trial.expiry,
		"Cancelled":           trial.cancelled,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			one := trial{T: t, Bucket: b, ctx: t.Context(), prefix: "storetest/" + rand.Text() + "/"}
			defer one.cleanUp()
			check(one)
		})
	}
}

// A trial is one check, with keys of its own.
type trial struct {
	*testing.T
	s3.Bucket
	ctx    context.Context
	prefix string
}

func (t trial) cleanUp() {
	left, _ := t.listAll(t.prefix, "")
	for some := range slices.Chunk(left, 1000) {
		var keys []string
		for _, o := range some {
			keys = append(keys, o.Key)
		}
		t.want("clean up", errors.Join(t.Delete(t.ctx, keys)...), nil)
	}
}

func (t trial) want(what string, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Fatalf("%s: got %v, want %v", what, got, want)
	}
}

func (t trial) wantBytes(key string, want []byte) {
	t.Helper()
	body, err := t.Open(t.ctx, key)
	t.want("open", err, nil)
	defer body.Close()
	got, err := io.ReadAll(body)
	if err != nil || !bytes.Equal(got, want) {
		t.Fatalf("read %d bytes (%v), want the %d that were stored", len(got), err, len(want))
	}
	t.want("verify", t.Verify(t.ctx, key, int64(len(want)), sha256.Sum256(want)), nil)
}

func (t trial) wantMissing(key string) {
	t.Helper()
	_, err := t.Open(t.ctx, key)
	t.want("open", err, s3.ErrMissing)
	t.want("verify", t.Verify(t.ctx, key, 0, sha256.Sum256(nil)), s3.ErrMissing)
}

func (t trial) create() {
	key := t.prefix + "a/b"
	t.wantMissing(key)
	t.want("create", t.Create(t.ctx, key, []byte("first")), nil)
	t.want("create again", t.Create(t.ctx, key, []byte("second")), s3.ErrExists)
	t.wantBytes(key, []byte("first"))
	t.wantMissing(t.prefix + "a")
	t.wantMissing(key + "/c")
}

func (t trial) createRace() {
	var winners, winner atomic.Int32
	var racers errgroup.Group
	for i := range 16 {
		racers.Go(func() error {
			err := t.Create(t.ctx, t.prefix+"key", []byte{byte(i)})
			if err == nil {
				winners.Add(1)
				winner.Store(int32(i))
			}
			return nil // a loser may also be told to try again
		})
	}
	_ = racers.Wait()
	if winners.Load() != 1 {
		t.Fatalf("%d creates of one key succeeded", winners.Load())
	}
	t.wantBytes(t.prefix+"key", []byte{byte(winner.Load())})
}

func (t trial) verify() {
	key := t.prefix + "key"
	data := []byte("bytes")
	t.want("create", t.Create(t.ctx, key, data), nil)
	t.want("a wrong size", t.Verify(t.ctx, key, 6, sha256.Sum256(data)), s3.ErrMismatch)
	t.want("a wrong checksum", t.Verify(t.ctx, key, 5, sha256.Sum256([]byte("other"))), s3.ErrMismatch)
}

// glance demands only that the first reply comes, since a store need not support pipelining.
func (t trial) glance() {
	keys := []string{t.prefix + "first", t.prefix + "absent", t.prefix + "the last"}
	t.want("create", t.Create(t.ctx, keys[0], []byte("one")), nil)
	t.want("create", t.Create(t.ctx, keys[2], []byte("another")), nil)
	for i, got := range s3.Glance(t.ctx, t.Bucket, keys) {
		want, err := t.Head(t.ctx, keys[i])
		switch {
		case got == nil && i > 0:
			t.Logf("%s was not found at a glance", keys[i])
		case got == nil, err != nil, *got != want:
			t.Errorf("%s: got %+v, want %+v (%v)", keys[i], got, want, err)
		}
	}
}

func (t trial) openFrom() {
	key := t.prefix + "key"
	_, _, err := t.OpenFrom(t.ctx, key, 2)
	t.want("open too early", err, s3.ErrMissing)
	t.want("create", t.Create(t.ctx, key, []byte("bytes")), nil)
	head, err := t.Head(t.ctx, key)
	t.want("head", err, nil)
	for offset, want := range map[int64]string{0: "bytes", 2: "tes", 4: "s"} {
		body, etag, err := t.OpenFrom(t.ctx, key, offset)
		t.want("open", err, nil)
		got, err := io.ReadAll(body)
		t.want("read", errors.Join(err, body.Close()), nil)
		if string(got) != want || etag == "" || etag != head.ETag {
			t.Fatalf("read %q with the ETag %q, want %q with %q", got, etag, want, head.ETag)
		}
	}
}

func (t trial) delete() {
	kept := t.prefix + "kept"
	gone := t.prefix + "gone & <escaped>"
	t.want("create", errors.Join(t.Create(t.ctx, kept, []byte("k")), t.Create(t.ctx, gone, []byte("g"))), nil)
	for range 2 {
		errs := t.Delete(t.ctx, []string{gone, t.prefix + "never"}) // a key that is named twice crashes Ceph 16
		if len(errs) != 2 || errors.Join(errs...) != nil {
			t.Fatalf("delete: got %v, want twice nil", errs)
		}
	}
	if errs := t.Delete(t.ctx, nil); len(errs) != 0 {
		t.Fatalf("delete no keys: %v", errs)
	}
	t.wantMissing(gone)
	t.wantBytes(kept, []byte("k"))
}

func (t trial) listAll(prefix, after string) (all []s3.Object, pages int) {
	t.Helper()
	for more := true; more; pages++ {
		var page []s3.Object
		var err error
		page, more, err = t.List(t.ctx, prefix, after)
		t.want("list", err, nil)
		t.undate(page)
		all = append(all, page...)
		if len(page) > 0 {
			after = page[len(page)-1].Key
		} else if more {
			t.Fatal("an empty page says that there is more")
		}
	}
	return all, pages
}

func (t trial) list() {
	var want []s3.Object
	var keys []string
	var puts errgroup.Group
	puts.SetLimit(64)
	for i := range 1100 {
		o := s3.Object{Key: fmt.Sprintf("%sin/%d/%04d", t.prefix, i/400, i), Size: int64(i % 7)}
		want = append(want, o)
		keys = append(keys, o.Key)
		puts.Go(func() error { return t.Create(t.ctx, o.Key, make([]byte, o.Size)) })
	}
	t.want("create", errors.Join(puts.Wait(), t.Create(t.ctx, t.prefix+"inside", nil)), nil)

	if got, pages := t.listAll(t.prefix+"in/", ""); !slices.Equal(got, want) || pages < 2 {
		t.Fatalf("listed %d objects in %d pages, want %d, in order and in several pages", len(got), pages, len(want))
	}
	t.want("delete a full batch", errors.Join(t.Delete(t.ctx, keys[:1000])...), nil)
	if got, _ := t.listAll(t.prefix+"in/", ""); !slices.Equal(got, want[1000:]) {
		t.Fatalf("%d objects are left, want the last 100", len(got))
	}
	if got, _ := t.listAll(t.prefix+"in/", keys[1049]+"-absent"); !slices.Equal(got, want[1050:]) {
		t.Fatalf("listed %d objects after a key that has none, want the last 50", len(got))
	}
	if got, _ := t.listAll(t.prefix+"nothing/", ""); len(got) != 0 {
		t.Fatalf("listed %v under an unused prefix", got)
	}
}

// churn empties a prefix again and again, which is when a store that keeps
// files may remove a directory from under a PUT or a LIST.
func (t trial) churn() {
	anchor := t.prefix + "z/anchor"
	t.want("create", t.Create(t.ctx, anchor, nil), nil)
	var workers errgroup.Group
	for w := range 4 {
		workers.Go(func() error {
			for i := range 25 {
				key := fmt.Sprintf("%sa/b/%d-%d", t.prefix, w, i)
				created := t.Create(t.ctx, key, nil)
				page, _, listed := t.List(t.ctx, t.prefix, "")
				if err := errors.Join(created, listed, t.Delete(t.ctx, []string{key})[0]); err != nil {
					return err
				}
				t.undate(page)
				if !slices.Contains(page, s3.Object{Key: key}) || !slices.Contains(page, s3.Object{Key: anchor}) {
					return fmt.Errorf("%v lacks %s or the anchor", page, key)
				}
			}
			return nil
		})
	}
	t.want("churn", workers.Wait(), nil)
}

// send makes a presigned request, and returns the reply's status and body.
func (t trial) send(method string, transfer s3.Transfer, body []byte) (int, []byte) {
	t.Helper()
	req, err := http.NewRequestWithContext(t.ctx, method, transfer.URL, bytes.NewReader(body))
	t.want("request", err, nil)
	for name, value := range transfer.Headers {
		req.Header.Set(name, value)
	}
	resp, err := http.DefaultClient.Do(req)
	t.want(method, err, nil)
	defer resp.Body.Close()
	reply, err := io.ReadAll(resp.Body)
	t.want(method, err, nil)
	return resp.StatusCode, reply
}

func (t trial) presignPut(key string, data []byte, valid time.Duration) s3.Transfer {
	t.Helper()
	put, err := t.PresignPut(key, int64(len(data)), sha256.Sum256(data), valid)
	t.want("presign", err, nil)
	return put
}

func (t trial) transfers() {
	for _, size := range []int{0, 1, 16 << 10, 5<<20 + 1} {
		key := t.prefix + strconv.Itoa(size)
		data := make([]byte, size)
		rand.Read(data)
		put := t.presignPut(key, data, time.Hour)
		get, err := t.PresignGet(key, time.Hour)
		t.want("presign", err, nil)

		if status, _ := t.send(http.MethodGet, get, nil); status != http.StatusNotFound {
			t.Fatalf("GET before the PUT: %d", status)
		}
		for _, want := range []int{http.StatusOK, http.StatusPreconditionFailed} {
			if status, reply := t.send(http.MethodPut, put, data); status != want {
				t.Fatalf("PUT of %d bytes: got %d %s, want %d", size, status, reply, want)
			}
		}
		if status, got := t.send(http.MethodGet, get, nil); status != http.StatusOK || !bytes.Equal(got, data) {
			t.Fatalf("GET of %d bytes: %d with %d bytes", size, status, len(got))
		}
		if status, _ := t.send(http.MethodDelete, get, nil); status != http.StatusForbidden {
			t.Fatalf("DELETE with the URL of a GET: %d", status)
		}
		t.wantBytes(key, data)
		if size > 100 {
			get.Headers = map[string]string{"Range": "bytes=10-99"}
			if status, got := t.send(http.MethodGet, get, nil); status != http.StatusPartialContent || !bytes.Equal(got, data[10:100]) {
				t.Fatalf("GET of a range: %d with %d bytes", status, len(got))
			}
		}
	}
}

func (t trial) boundPut() {
	key := t.prefix + "key"
	data := []byte("declared")
	other := []byte("imposter")
	put := t.presignPut(key, data, time.Hour)
	refused := func(what string, transfer s3.Transfer, body []byte) {
		t.Helper()
		if status, reply := t.send(http.MethodPut, transfer, body); status/100 != 4 {
			t.Fatalf("PUT with %s: got %d %s, want a refusal", what, status, reply)
		}
		t.wantMissing(key)
	}
	refused("too few bytes", put, data[:7])
	refused("too many bytes", put, append(other, 0))
	refused("another key", s3.Transfer{URL: strings.Replace(put.URL, "/key", "/kez", 1), Headers: put.Headers}, data)

	wrongSize, err := t.PresignPut(key, int64(len(data))+1, sha256.Sum256(data), time.Hour)
	t.want("presign", err, nil)
	refused("the right checksum and a wrong size", wrongSize, data)

	sum := sha256.Sum256(other)
	for name := range put.Headers {
		changed := s3.Transfer{URL: put.URL, Headers: maps.Clone(put.Headers)}
		if strings.EqualFold(name, "X-Amz-Checksum-Sha256") {
			changed.Headers[name] = base64.StdEncoding.EncodeToString(sum[:])
			refused("other bytes and their checksum", changed, other)
		}
		delete(changed.Headers, name)
		if !strings.EqualFold(name, "Content-Length") { // which the client adds
			refused("no "+name, changed, data)
		}
	}
}

// checkedPut is the one check that a store may fail. Sealing then reads every byte.
func (t trial) checkedPut() {
	key := t.prefix + "key"
	put := t.presignPut(key, []byte("declared"), time.Hour)
	if status, reply := t.send(http.MethodPut, put, []byte("imposter")); status/100 != 4 {
		t.Fatalf("PUT with other bytes: got %d %s, want a refusal", status, reply)
	}
	t.wantMissing(key)
}

func (t trial) expiry() {
	put := t.presignPut(t.prefix+"key", nil, time.Second)
	time.Sleep(2100 * time.Millisecond)
	if status, _ := t.send(http.MethodPut, put, nil); status != http.StatusForbidden {
		t.Fatalf("PUT with an expired URL: %d", status)
	}
}

func (t trial) cancelled() {
	ctx, cancel := context.WithCancel(t.ctx)
	cancel()
	WantUndecided(ctx, t.T, t.Bucket)
}

// WantUndecided checks that every call fails, and that none claims to know
// anything. It is for a bucket that cannot be reached.
func WantUndecided(ctx context.Context, t *testing.T, b s3.Bucket) {
	t.Helper()
	const key = "storetest/undecided"
	errs := map[string]error{
		"Create": b.Create(ctx, key, []byte("data")),
		"Verify": b.Verify(ctx, key, 0, [32]byte{}),
		"Delete": b.Delete(ctx, []string{key})[0],
	}
	_, errs["Replace"] = b.Replace(ctx, key, []byte("data"), "version")
	_, _, errs["Read"] = b.Read(ctx, key)
	_, errs["Open"] = b.Open(ctx, key)
	_, _, errs["List"] = b.List(ctx, "storetest/", "")
	_, errs["Head"] = b.Head(ctx, key)
	_, _, errs["OpenFrom"] = b.OpenFrom(ctx, key, 1)
	for call, err := range errs {
		if err == nil || errors.Is(err, s3.ErrMissing) || errors.Is(err, s3.ErrExists) || errors.Is(err, s3.ErrMismatch) {
			t.Errorf("%s: got %v, want an error that decides nothing", call, err)
		}
	}
}

// undate checks that the objects of a listing are new, and clears their times.
func (t trial) undate(page []s3.Object) {
	for i, o := range page {
		if age := time.Since(time.UnixMilli(o.Written)); age.Abs() > time.Hour {
			t.Errorf("%s is listed as written %v ago", o.Key, age)
		}
		page[i].Written = 0
	}
}
