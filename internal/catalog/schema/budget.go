package schema

// DecisionBytes is how much a decision may write before it leaves the rest of a list to the next one.
// A count would not do, because a snapshot's row has between 30 bytes and 41 KiB.
const DecisionBytes = 256 << 10

// writeOverhead is what a batch adds to a small write: its kind and two lengths.
const writeOverhead = 3

// Written returns about how many bytes the decision has added to its commit.
func (tx *Tx) Written() int { return tx.bytes }

// Spent reports whether the decision must take on no further item. Every rule that goes through a list
// of items with large rows asks after each of them.
func (tx *Tx) Spent() bool { return tx.bytes >= DecisionBytes }
