package model

// In the model "stale", one node is configured with the address of a copy of the bucket. A leader
// must store no layer in a bucket that lacks a confirmed ownership record. And it must never
// mistake the real bucket for a copy, as long as only that one has been written to (I15).
const staleWrites = 4

// A staleRound is one attempt to read, judge and write the record.
type staleRound struct {
	step          uint8
	writtenBefore uint8 // the last confirmed record, as the catalog had it before the read
	read, number  uint8
}

// These are the steps of a staleRound.
const (
	roundIdle = iota
	roundBegun
	roundRead
	roundJudged
	roundLanded
)

type stale struct {
	records         [2]uint8 // in the bucket and in its copy, which has 0 until it is made
	number, written uint8    // the catalog's last prepared record, and its last confirmed one
	copyWritten     bool

	// These belong to the leader's epoch.
	bucket      uint8
	behind      bool // its bucket lacked a confirmed record when the epoch began
	rightBucket bool
	rounds      [2]staleRound
}

const (
	storedInCopy   = "a layer stored in a stale bucket"
	falseStaleness = "the right bucket taken for a copy"
)

func newStale() stale { return stale{records: [2]uint8{1, 0}, number: 1, written: 1} }

func staleNext(s stale, emit step[stale]) {
	if s.records[1] == 0 {
		n := s
		n.records[1] = s.records[0]
		emit("copyBucket", 0, false, n, "")
	}
	for bucket, record := range s.records {
		if record != 0 {
			n := stale{records: s.records, number: s.number, written: s.written, copyWritten: s.copyWritten}
			n.bucket = uint8(bucket)
			n.behind = record < s.written
			emit("failoverToNodeOf", bucket, false, n, "")
		}
	}
	if s.behind && (s.rightBucket || is("claimsBeforeVerdict")) {
		emit("storeLayer", 0, false, s, storedInCopy)
	}
	for i := range s.rounds {
		s.roundStep(i, emit)
	}
}

func (s stale) roundStep(i int, emit step[stale]) {
	r := &s.rounds[i]
	switch r.step {
	case roundIdle:
		*r = staleRound{step: roundBegun, writtenBefore: s.written}
		emit("begin", i, true, s, "")
	case roundBegun:
		r.step = roundRead
		r.read = s.records[s.bucket]
		emit("read", i, true, s, "")
	case roundRead:
		s.judgeStep(i, emit)
	case roundJudged:
		r.step = roundLanded
		if s.records[s.bucket] != r.read {
			*r = staleRound{}
			emit("refused", i, true, s, "")
			return
		}
		s.records[s.bucket] = r.number
		s.copyWritten = s.copyWritten || s.bucket == 1
		emit("write", i, true, s, "")
	case roundLanded:
		s.written = max(s.written, r.number)
		*r = staleRound{}
		emit("confirm", i, true, s, "")
	}
}

func (s stale) judgeStep(i int, emit step[stale]) {
	r := &s.rounds[i]
	expected := r.writtenBefore
	switch {
	case is("anyOwnRecord"):
		expected = 0
	case is("comparesAfterRead"):
		expected = s.written
	case is("comparesWithPrepared"):
		expected = s.number
	}
	s.rightBucket = r.read >= expected
	violation := ""
	if !s.rightBucket && s.bucket == 0 && !s.copyWritten {
		violation = falseStaleness
	}
	if s.rightBucket && s.number < staleWrites {
		s.number++
		r.step = roundJudged
		r.number = s.number
	} else {
		*r = staleRound{}
	}
	emit("judge", i, true, s, violation)
}

// staleClean accepts every state. Liveness is not checked, because a stale bucket rightly waits for
// an operator.
func staleClean(stale) bool { return true }
