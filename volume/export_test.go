package volume

// WithFault has a function called before each change to the disk, which it can prevent.
func WithFault(o Options, fault func(step string) error) Options {
	o.fault = fault
	return o
}

// CloseJournal stops all writes to the journal of holds, as the death of the process would.
func (m *Manager) CloseJournal() { _ = m.holds.close() }
