package proxy

import (
	"context"
	"maps"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/tidemark/tidemark/lab/torture/history"
)

// This file has the store's false answers. Only nodes get them, because the
// workload's reads are the evidence of what the bucket really has.

// fromNode tells a node's request from a host's, which has its signature in the URL. So has a node's
// HEAD, but no host sends one.
func fromNode(r *http.Request) bool {
	return r.Method == http.MethodHead || r.Header.Get("Authorization") != ""
}

// A memory keeps earlier replies of one store, by the request's path and query.
type memory struct {
	mu       sync.Mutex
	listings map[string]*reply  // the first since it was last cleared
	records  map[string]message // by key, the latest request that has read an ownership record or a member list
}

// maxListings bounds the memory, and with it the age of a stale listing.
const maxListings = 2000

func newMemory() *memory {
	return &memory{listings: map[string]*reply{}, records: map[string]message{}}
}

// firstListing returns the earliest answer to a listing, which may be this one.
func (m *memory) firstListing(uri string, answer *reply) *reply {
	m.mu.Lock()
	defer m.mu.Unlock()
	if first := m.listings[uri]; first != nil {
		return first
	}
	if len(m.listings) == maxListings {
		clear(m.listings)
	}
	m.listings[uri] = answer
	return answer
}

// read carries a node's GET or HEAD of one object.
func (s store) read(ctx context.Context, m message, key string) *reply {
	isRecord := m.Method == http.MethodGet && strings.Contains(key, "/owners/")
	isList := m.Method == http.MethodGet && isMemberList(key)
	if old := s.oldRecords[key]; m.Method == http.MethodGet && old != nil {
		return old
	}
	messageFault := DenyOwnObject
	if strings.HasPrefix(key, "layers/") {
		messageFault = DenyLayer
	}
	if s.happens(messageFault) {
		s.record.Add(history.Event{Op: history.Denial, Start: s.record.Now(), Keys: []string{key}, Result: history.Missing})
		return &reply{status: http.StatusNotFound,
			body: []byte("<Error><Code>NoSuchKey</Code><Message>The specified key does not exist.</Message></Error>")}
	}
	answer := s.send(ctx, m)
	foundRecord := isRecord && answer != nil && answer.status == http.StatusOK
	if (foundRecord || isList) && s.caller != history.Copy {
		s.memory.mu.Lock()
		defer s.memory.mu.Unlock()
		s.memory.records[key] = m
	}
	return answer
}

func isMemberList(key string) bool { return strings.Contains(key, "/members/") }

// presentRecords reads the ownership records and the member lists again. The last answer to a node will
// not do: its shard has replaced that record, and so a copy would refuse it as stale.
func (s store) presentRecords() map[string]*reply {
	s.memory.mu.Lock()
	reads := maps.Clone(s.memory.records)
	s.memory.mu.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	records := map[string]*reply{}
	for key, read := range reads {
		records[key] = s.send(ctx, read)
	}
	return records
}

// FrontsForCopy returns the stores' proxies for a copy of the cluster, by their
// URLs. They record its DELETEs as the copy's. If stale is set, they show it the
// ownership records as they are now, for ever, and no increments, so only its failed writes can stop it.
// They always show it the member lists as they are now, or a move of the original would keep the
// copy at the start gate, and nothing else would be tested.
func (n *Network) FrontsForCopy(stale bool) map[string]http.Handler {
	n.mu.Lock()
	stores := maps.Clone(n.stores)
	n.mu.Unlock()
	fronts := map[string]http.Handler{}
	for url, s := range stores {
		s.caller = history.Copy
		s.oldRecords, s.hidesIncrements = s.presentRecords(), stale
		if !stale {
			maps.DeleteFunc(s.oldRecords, func(key string, _ *reply) bool { return !isMemberList(key) })
		}
		fronts[url] = s
	}
	return fronts
}
