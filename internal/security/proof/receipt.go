package proof

import "encoding/binary"

// A proof may carry its hold's receipt. Callers that know nothing of receipts still present their proofs
// whenever they renew their URLs, and so get back a hold that was lost (H4).

// hasReceipt is the first byte of such a proof. Any other begins with its time, which is not 0.
const hasReceipt = 0

// WithReceipt returns a proof that carries a receipt, unless that is empty.
func WithReceipt(proof, receipt []byte) []byte {
	if len(receipt) == 0 {
		return proof
	}
	both := make([]byte, 0, 1+binary.MaxVarintLen32+len(receipt)+len(proof))
	both = binary.AppendUvarint(append(both, hasReceipt), uint64(len(receipt)))
	return append(append(both, receipt...), proof...)
}

// ReceiptIn returns the receipt that a proof carries, or nil. It checks neither of them.
func ReceiptIn(proof []byte) []byte {
	receipt, _ := Split(proof)
	return receipt
}

// Split undoes WithReceipt.
func Split(both []byte) (receipt, proof []byte) {
	if len(both) == 0 || both[0] != hasReceipt {
		return nil, both
	}
	size, n := binary.Uvarint(both[1:])
	if n <= 0 || size > uint64(len(both)-1-n) {
		return nil, both
	}
	rest := both[1+n:]
	return rest[:size], rest[size:]
}
