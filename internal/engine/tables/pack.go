package tables

// A shape has what determines the size of some rows as one page.
type shape struct {
	count, valueBytes            int
	prefixLen, shortest, longest int
}

func (s *shape) stride() int {
	stride := s.longest - s.prefixLen
	if s.shortest != s.longest {
		stride += lengthSize
	}
	if s.valueBytes > 0 {
		stride += placeSize
	}
	return stride
}

func (s *shape) size() int { return s.prefixLen + s.count*s.stride() + s.valueBytes }

// A packer divides rows among pages. Its slices are only kept to save allocations.
type packer struct {
	rows       rowList
	shared     []int // how many bytes each key shares with the one before
	full, even []shape
}

// planFull returns the shapes of pages that each take rows up to a size. Only a single row exceeds that.
func (k *packer) planFull(limit int) []shape {
	k.shared = k.shared[:0]
	var previous []byte
	for i := range k.rows.len() {
		key := k.rows.key(i)
		k.shared = append(k.shared, sharedBytes(previous, key))
		previous = key
	}
	k.full = k.full[:0]
	for from := 0; from < k.rows.len(); {
		s := k.take(from, limit)
		k.full = append(k.full, s)
		from += s.count
	}
	return k.full
}

// planEven is planFull, but spreads the rows evenly if that needs no more pages.
func (k *packer) planEven(limit int) []shape {
	full := k.planFull(limit)
	left := 0
	for _, s := range full {
		left += s.size()
	}
	k.even = k.even[:0]
	for from := 0; from < k.rows.len(); {
		pages := len(full) - len(k.even)
		if pages == 0 {
			return full
		}
		share := capacity
		if pages > 1 {
			share = min(left/pages, limit)
		}
		s := k.take(from, share)
		k.even = append(k.even, s)
		from += s.count
		left -= s.size()
	}
	return k.even
}

// take returns the shape of as many rows as fit a size, and at least of one.
func (k *packer) take(from, limit int) shape {
	e := k.rows.entries[from]
	keyLen := e.keyEnd - e.key
	s := shape{count: 1, valueBytes: e.valueEnd - e.value, prefixLen: keyLen, shortest: keyLen, longest: keyLen}
	for i := from + 1; i < k.rows.len(); i++ {
		e = k.rows.entries[i]
		keyLen = e.keyEnd - e.key
		with := shape{
			count: s.count + 1, valueBytes: s.valueBytes + e.valueEnd - e.value,
			prefixLen: min(s.prefixLen, k.shared[i]), shortest: min(s.shortest, keyLen), longest: max(s.longest, keyLen),
		}
		if with.size() > limit {
			break
		}
		s = with
	}
	return s
}

func sharedBytes(a, b []byte) int {
	n := min(len(a), len(b))
	for i := range n {
		if a[i] != b[i] {
			return i
		}
	}
	return n
}

// write makes a page of a planned shape from a packer's rows.
func (p *pool) write(rows *rowList, from int, s shape) pageID {
	if s.size() > capacity {
		return p.writeLarge(rows.row(from))
	}
	id := p.take()
	made := p.page(id)
	*made = page{
		prefixLen: uint16(s.prefixLen), width: uint16(s.longest - s.prefixLen), stride: uint16(s.stride()),
		valuesFrom: capacity, ragged: s.shortest != s.longest, hasValues: s.valueBytes > 0,
	}
	copy(made.prefix(), rows.key(from))
	for i := range s.count {
		key, value := rows.row(from + i)
		made.fill(i, key, value)
	}
	return id
}
