package server

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
)

func TestPagesHaveEveryItemOnceAndInOrder(t *testing.T) {
	counts := []int{3, 0, 40, 1, 0, 7, 2}
	var all []string
	for shard, count := range counts {
		for i := range count {
			all = append(all, fmt.Sprint(shard, i))
		}
	}
	list := func(_ context.Context, shard uint32, size int32, after string) (items []string, next string, _ error) {
		from, _ := strconv.Atoi(after)
		to := min(from+int(size), counts[shard])
		for i := from; i < to; i++ {
			items = append(items, fmt.Sprint(shard, i))
		}
		if to < counts[shard] {
			next = strconv.Itoa(to)
		}
		return items, next, nil
	}
	for size := 1; size < 60; size++ {
		var got []string
		for token := "0."; token != ""; {
			number, after, _ := strings.Cut(token, ".")
			at, _ := strconv.Atoi(number)
			page, next, err := fillPage(t.Context(), uint32(at), uint32(len(counts)), size, after, list)
			if err != nil || len(page) != min(size, len(all)-len(got)) {
				t.Fatalf("a page of %d has %d items, and the error %v", size, len(page), err)
			}
			got = append(got, page...)
			token = next
		}
		if !slices.Equal(got, all) {
			t.Fatalf("pages of %d give %q", size, got)
		}
	}
}

// Each shard answers only once all have been asked, so asking them in turn is a deadlock.
func TestShardsAreListedSideBySide(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shards = 18
		var unasked sync.WaitGroup
		unasked.Add(shards)
		items, _, _ := fillPage(t.Context(), 0, shards, 100, "", func(_ context.Context, shard uint32, _ int32, _ string) ([]uint32, string, error) {
			unasked.Done()
			unasked.Wait()
			return []uint32{shard}, "", nil
		})
		if len(items) != shards {
			t.Errorf("the page has %v", items)
		}
	})
}
