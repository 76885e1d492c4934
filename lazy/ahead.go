package lazy

import (
	"slices"
	"sync"

	"github.com/tidemark/tidemark/layer"
)

// A stream is a run of reads that follow one another.
type stream struct {
	read    int64 // bytes so far
	end     int64 // of the furthest read
	fetched int64 // how far the read-ahead has got
}

// streams are a file's latest ones, the newest first. A guest reads several
// files at once, which to its disk are several streams.
type streams struct {
	sync.Mutex
	recent [8]stream
}

// disorder is by how many reads one may be early or late, since reads that
// were sent in order run side by side.
const disorder = 8

// follow moves the stream that a read belongs to, or a new one, to the front.
func (s *streams) follow(offset, length int64) (_ *stream, isNew bool) {
	i := slices.IndexFunc(s.recent[:], func(r stream) bool {
		return r.read > 0 && max(offset-r.end, r.end-offset) <= disorder*min(length, r.read)
	})
	if isNew = i < 0; isNew {
		i = len(s.recent) - 1
		s.recent[i] = stream{}
	}
	r := s.recent[i]
	copy(s.recent[1:], s.recent[:i])
	s.recent[0] = stream{r.read + length, max(r.end, offset+length), r.fetched}
	return &s.recent[0], isNew
}

// readAhead starts to fetch what follows a read. The distance grows with what
// its stream has read, so scattered reads fetch only what they need.
func (f *File) readAhead(offset, length int64) {
	f.streams.Lock()
	defer f.streams.Unlock()
	s, isNew := f.streams.follow(offset, length)
	window := min(4*s.read, f.window)
	from, to := max(s.fetched, s.end), s.end+window
	// Waiting until a quarter of the window is due lets neighbours share a request.
	if isNew || to-from < window/4 {
		return
	}
	// Deep chains can take a whole chunk for each block, so the chunks are counted too.
	var chunks []*layer.Chunk
	for piece := range f.image.Pieces(from, to-from) {
		if piece.Chunk == nil || slices.Contains(chunks, piece.Chunk) {
			continue
		}
		if int64(len(chunks)) >= min(batchChunks, f.window/layer.ChunkSize) {
			to = piece.Offset
			break
		}
		chunks = append(chunks, piece.Chunk)
	}
	if f.cache.prefetch(chunks) {
		s.fetched = to
	}
}
