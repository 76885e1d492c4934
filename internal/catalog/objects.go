package catalog

// Objects returns how many objects hold the layer's bytes: one, or one for each part.
func (s Spec) Objects() int {
	if s.PartShift == 0 {
		return 1
	}
	return int((s.Size + s.PartSize() - 1) / s.PartSize())
}

// ObjectSize returns the size of one of the layer's objects. The first is 0.
func (s Spec) ObjectSize(n int) int64 {
	if s.PartShift == 0 {
		return s.Size
	}
	return min(s.PartSize(), s.Size-int64(n)*s.PartSize())
}

// Objects returns how many objects the layer may have. It returns 0 for a
// stray, because then only the bucket can tell.
func (d Doomed) Objects() int { return d.objects }
