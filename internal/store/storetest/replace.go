package storetest

import (
	"fmt"
	"sync"

	"github.com/tidemark/tidemark/internal/store/s3"
)

func (t trial) version(key string) string {
	t.Helper()
	_, version, err := t.Read(t.ctx, key)
	t.want("read", err, nil)
	return version
}

func (t trial) replace() {
	key := t.prefix + "key"
	_, _, err := t.Read(t.ctx, key)
	t.want("read before the create", err, s3.ErrMissing)
	t.want("create", t.Create(t.ctx, key, []byte("first")), nil)
	first := t.version(key)
	told, err := t.Replace(t.ctx, key, []byte("second"), first)
	t.want("replace", err, nil)
	for _, stale := range []string{first, ""} {
		_, err := t.Replace(t.ctx, key, []byte("third"), stale)
		if err == nil {
			t.Fatalf("a write with the stale version %q succeeded", stale)
		}
	}
	t.wantBytes(key, []byte("second"))

	second := t.version(key)
	if told != "" && told != second {
		t.Fatalf("a write said that the version is %q, and a read that it is %q", told, second)
	}
	t.want("delete", t.Delete(t.ctx, []string{key})[0], nil)
	_, err = t.Replace(t.ctx, key, []byte("fourth"), second)
	if err == nil {
		t.Fatal("a deleted object was replaced")
	}
	t.wantMissing(key)
}

func (t trial) replaceRace() {
	key := t.prefix + "key"
	t.want("create", t.Create(t.ctx, key, []byte("first")), nil)
	for round := range 3 {
		version := t.version(key)
		winners := make(chan []byte, 16)
		var racers sync.WaitGroup
		for racer := range cap(winners) {
			racers.Go(func() {
				data := fmt.Append(nil, round, racer)
				_, err := t.Replace(t.ctx, key, data, version)
				if err == nil {
					winners <- data
				}
			})
		}
		racers.Wait()
		if len(winners) != 1 {
			t.Fatalf("%d writes that asked for one version succeeded", len(winners))
		}
		t.wantBytes(key, <-winners)
	}
}
