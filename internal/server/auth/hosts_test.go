package auth

import (
	"fmt"
	"slices"
	"testing"
)

// Each cold start leaves out thousands of holder numbers. A node keeps nothing for those, and still
// gives another node the whole list.
func TestHolderNumbersThatWereLeftOutTakeNoMemory(t *testing.T) {
	const registered = 5000
	list := make([]string, 300_000)
	for i := range registered {
		list[100_000+3*i] = fmt.Sprint("host", i)
	}
	h := newHosts(nil)
	h.copy.Store(h.copy.Load().extended(list))
	if entries := len(h.copy.Load().entries); entries != registered {
		t.Errorf("the copy has %d entries", entries)
	}
	for i, want := range list {
		host, known := HostList{h}.Known(uint32(i + 1))
		if host != want || !known {
			t.Fatalf("holder %d has the host %q, and not %q", i+1, host, want)
		}
	}
	if _, known := (HostList{h}).Known(uint32(len(list) + 1)); known {
		t.Error("a holder that is newer than the copy is known")
	}

	var passedOn []string
	for more := true; more; {
		page := h.page(uint32(len(passedOn)))
		passedOn = append(passedOn, page.Hosts...)
		more = page.More
	}
	if !slices.Equal(passedOn, list) {
		t.Error("another node would get another list")
	}
}
