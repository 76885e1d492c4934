package cache

// A pageID names a page of a layer.
type pageID struct {
	object objectID
	number int64
}

const windowPages = window / pageSize

// A pageTable gives the fetch of each page. Its users go through runs of pages, so it looks up a window only once for each.
type pageTable struct {
	windows map[windowID]*windowFetches
	lastID  windowID
	last    *windowFetches // or nil if that window has none
}

type windowFetches struct {
	pages [windowPages]*fetch
	count int
}

func (t *pageTable) windowOf(object objectID, page int64) *windowFetches {
	if id := (windowID{object, page / windowPages}); id != t.lastID {
		t.lastID, t.last = id, t.windows[id]
	}
	return t.last
}

// at returns the fetch of a page, or nil.
func (t *pageTable) at(object objectID, page int64) *fetch {
	if w := t.windowOf(object, page); w != nil {
		return w.pages[page%windowPages]
	}
	return nil
}

// add makes r the fetch of all its pages.
func (t *pageTable) add(r *fetch) {
	for page := r.firstPage(); page < r.firstPage()+r.pages(); page++ {
		if t.windowOf(r.object.id, page) == nil {
			t.last = &windowFetches{}
			t.windows[t.lastID] = t.last
		}
		if t.last.pages[page%windowPages] == nil {
			t.last.count++
		}
		t.last.pages[page%windowPages] = r
	}
}

// remove takes r from those of its pages that no later fetch has taken.
func (t *pageTable) remove(r *fetch) {
	for page := r.firstPage(); page < r.firstPage()+r.pages(); page++ {
		if t.at(r.object.id, page) != r {
			continue
		}
		t.last.pages[page%windowPages] = nil
		t.last.count--
		if t.last.count == 0 {
			delete(t.windows, t.lastID)
			t.last = nil
		}
	}
}
