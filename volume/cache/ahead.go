package cache

import (
	"maps"
	"slices"
	"sync"

	"github.com/tidemark/tidemark/layer"
)

// A stream is a series of sequential reads.
type stream struct {
	read    int64 // the bytes read so far
	end     int64 // the end of the furthest read
	fetched int64 // how far the read-ahead has got
}

// streams are a file's most recent streams, the newest first. When a guest reads several of its own
// files at once, its disk sees several streams.
type streams struct {
	sync.Mutex
	recent [8]stream
}

// disorder is how many reads away from a stream's end a read may be and still belong to it. Reads
// that were sent in order run in parallel, and so can arrive out of order.
const disorder = 8

// follow moves the stream that a read belongs to, or a new one, to the front. It also reports
// whether the read has advanced an existing stream.
func (s *streams) follow(offset, length int64) (_ *stream, advanced bool) {
	i := slices.IndexFunc(s.recent[:], func(r stream) bool {
		return r.read > 0 && max(offset-r.end, r.end-offset) <= disorder*min(length, r.read)
	})
	isNew := i < 0
	if isNew {
		i = len(s.recent) - 1
		s.recent[i] = stream{end: offset}
	}
	r := s.recent[i]
	copy(s.recent[1:], s.recent[:i])
	// Reading the same bytes again, as forks do, does not advance a stream.
	end := max(r.end, offset+length)
	s.recent[0] = stream{r.read + end - r.end, end, r.fetched}
	return &s.recent[0], !isNew && end > r.end
}

// maxReadingAhead is how many read-aheads a Cache has under way at most.
const maxReadingAhead = 32

// readAhead starts to fetch what follows a read. The distance grows with what
// its stream has read, so scattered reads fetch only what they need.
func (c *Chain) readAhead(f *file, offset, length int64, isDisk bool) {
	limit := c.cache.options.ReadAhead
	f.streams.Lock()
	defer f.streams.Unlock()
	s, advanced := f.streams.follow(offset, length)
	if !advanced {
		return
	}
	// What lies ahead when a stream ends is wasted.
	ahead := min(4*s.read, limit)
	if c.IsStrained() {
		ahead = min(s.read/2, limit)
	}
	from := max(s.fetched, s.end)
	to := s.end + ahead
	// Waiting until a quarter of the distance is due lets neighbours share a request.
	if ahead <= 0 || to-from < ahead/4 || !c.cache.fetcher.mayGuess() {
		return
	}
	// In a deep chain each block can need a different chunk, so limit the bytes of the chunks too.
	chunks := map[*layer.Chunk]bool{}
	var stored int64
	for piece := range f.image.Pieces(from, to-from) {
		if piece.Chunk == nil || chunks[piece.Chunk] {
			continue
		}
		if stored >= limit {
			to = piece.Offset
			break
		}
		chunks[piece.Chunk] = true
		stored += int64(piece.Chunk.Stored)
	}
	select {
	case c.cache.readingAhead <- struct{}{}:
	default:
		return
	}
	s.fetched = to
	go func() {
		defer func() { <-c.cache.readingAhead }()
		var wants []want
		for run := range layer.Runs(layer.SortChunks(slices.Collect(maps.Keys(chunks))), maxRun, 0) {
			wants = append(wants, c.wantRun(run, Soon))
		}
		if !isDisk { // What pushes a VM's memory runs ahead too.
			wants = c.outsideThrongs(c.cache.fetcher.ctx, wants)
		}
		c.cache.guess(c.cache.fetcher.ctx, wants)
	}()
}
