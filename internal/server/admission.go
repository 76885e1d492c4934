package server

import (
	"context"
	"sync"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/transport/limit"
)

// A class is a kind of call that has limits of its own. Calls that wait for the
// store pile up when it is slow, and must leave room for pins and releases.
type class int

const (
	catalogOnly class = iota
	needsStore
	// Publishes wait for witnesses. If those that have piled up could keep witnesses out, no node would get rid of them.
	witnessing
	classes // how many there are
)

const (
	// maxCalls bounds the calls in progress that need only the catalog, and
	// maxStoreCalls and maxWitnessCalls the others. Together they bound the node's memory.
	maxCalls        = 16384
	maxStoreCalls   = 8192
	maxWitnessCalls = 4096

	// One shard may use a third of each limit, so that a busy or stalled shard leaves room for the
	// rest. It also means that the shard's calls to the store fit into its arbiter's queue, even if
	// the store answers them all at once.
	shardShare = 3

	// MaxStreams is how many calls an HTTP/2 connection carries at once. A client
	// queues any more, so calls that wait for the store may take only part of them.
	MaxStreams      = 1024
	maxStoreStreams = MaxStreams * 3 / 4
)

var nodeLimits = [classes]int64{catalogOnly: maxCalls, needsStore: maxStoreCalls, witnessing: maxWitnessCalls}

func classOf(procedure string) class {
	if procedure == api.PeerServiceWitnessProcedure {
		return witnessing
	}
	if limit.NeedsStore(procedure) {
		return needsStore
	}
	return catalogOnly
}

// classIn returns the class of the call on whose behalf ctx works.
func classIn(ctx context.Context) class {
	if o, ok := ctx.Value(originKey{}).(*origin); ok {
		return o.class
	}
	return catalogOnly // the node's own background work
}

func (c class) overloaded(what string) error {
	if c != catalogOnly {
		return api.Errorf(api.Overloaded, "%s has too many calls that wait for the store; back off and retry with the same token", what)
	}
	return api.Errorf(api.Overloaded, "%s has too many calls in progress; back off and retry with the same token", what)
}

// streamCounts counts calls by the address of their connection.
type streamCounts struct {
	mu     sync.Mutex
	counts map[string]int
}

// add returns the new count.
func (s *streamCounts) add(address string, n int) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.counts == nil {
		s.counts = map[string]int{}
	}
	count := s.counts[address] + n
	if count == 0 {
		delete(s.counts, address)
	} else {
		s.counts[address] = count
	}
	return count
}
