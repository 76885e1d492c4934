package layer

import "slices"

// Detach copies what the object would read again from its inputs, which may then change. It has
// nothing to copy for an encrypted layer. The caller closes the scratch file, as with Builder.NewScratch.
func (o *Object) Detach(newScratch func() (Scratch, error)) (err error) {
	var copies spool
	var data []byte
	for i, s := range o.segments {
		if s.in == nil {
			continue
		}
		if copies.Scratch == nil {
			copies.Scratch, err = newScratch()
			if err != nil {
				return err
			}
		}
		data = slices.Grow(data[:0], int(s.size))[:s.size]
		if err := s.readWhole(data); err != nil {
			return err
		}
		copied, err := copies.add(data)
		if err != nil {
			return err
		}
		copied.offset = s.offset
		o.segments[i] = copied
	}
	return nil
}
