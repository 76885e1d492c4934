package bucketlog

import "context"

// A Walk reads and checks the objects that Load would, one at a time. It replays no entry.
type Walk struct {
	archive Archive
	base    Base    // it has no name once its list of parts has been read
	parts   []Ref   // those that are left
	segment Segment // the newest that is left
	after   uint64  // no segment that ends by this index is read
}

// Walk begins a walk of the objects that a head needs. It leaves out those that an earlier head, which may be zero, needed too.
func (a Archive) Walk(h, earlier Head) *Walk {
	base, found := h.Base()
	if !found {
		return &Walk{}
	}
	w := &Walk{archive: a, base: base, segment: h.Segment, after: base.At.Index}
	if known, _ := earlier.Base(); known.Name == base.Name {
		w.base, w.after = Base{}, max(w.after, earlier.TailStart().Index)
	}
	return w
}

// Done reports whether no object is left.
func (w *Walk) Done() bool {
	return w.base.Name == "" && len(w.parts) == 0 && w.segment.End.Index <= w.after
}

// Next returns the name of the object that Step reads next.
func (w *Walk) Next() string {
	switch {
	case w.base.Name != "":
		return w.base.Name
	case len(w.parts) > 0:
		return w.parts[0].Name
	}
	return w.segment.Name
}

// Step reads the next object, if there is one. After an error, the next step reads the same one.
func (w *Walk) Step(ctx context.Context) error {
	switch {
	case w.base.Name != "":
		m, err := w.archive.readManifest(ctx, w.base)
		if err != nil {
			return err
		}
		w.base, w.parts = Base{}, m.Parts
	case len(w.parts) > 0:
		if _, err := w.archive.read(ctx, w.parts[0]); err != nil {
			return err
		}
		w.parts = w.parts[1:]
	case !w.Done():
		earlier, _, err := w.archive.readSegment(ctx, w.segment)
		if err != nil {
			return err
		}
		w.segment = Segment{}
		if len(earlier) > 0 {
			w.segment = earlier[len(earlier)-1]
		}
	}
	return nil
}
