package model

// In the model "number", three leaders of shard 0 follow each other, and each may register a host. Nodes list the hosts
// early, and remember for good whose each number is. A deposed leader's uncommitted registration can win a regrouping
// until a later epoch is shipped, so a leader registers no new host before its own epoch is (G10).
const numberEpochs = 3

const hostChanged = "a number has two hosts"

// A numberLog has the host of each number in use. A host is named after the epoch that has registered it.
type numberLog struct {
	epoch, used uint8
	hosts       [numberEpochs]uint8
}

// reaches compares logs as an election does.
func (l numberLog) reaches(other numberLog) bool {
	if l.epoch != other.epoch {
		return l.epoch > other.epoch
	}
	return l.used >= other.used
}

type number struct {
	committed, shipped numberLog
	// tails has the log of each leader that has decided a registration, committed or not.
	tails  [numberEpochs]numberLog
	listed [numberEpochs]uint8
	// regrouped ends the registrations, since a new group takes a new block of numbers. The model "block" has that.
	regrouped bool
}

func numberNext(s number, emit step[number]) {
	n := s
	do := func(name string, i int, violation string) {
		emit(name, i, true, n, violation)
		n = s
	}
	for i, host := range s.committed.hosts[:s.committed.used] {
		n.listed[i] = host
		if known := s.listed[i]; known != 0 && known != host {
			do("list", i, hostChanged)
		} else {
			do("list", i, "")
		}
	}
	if s.regrouped {
		return
	}
	epoch := s.committed.epoch
	if tail := s.tails[epoch]; tail.used > 0 {
		n.committed = tail
		do("commit", int(epoch), "")
	} else if s.shipped.epoch == epoch || is("registersInNewEpoch") {
		tail = s.committed
		tail.hosts[tail.used] = epoch + 1
		tail.used++
		n.tails[epoch] = tail
		do("register", int(epoch), "")
	}
	n.shipped = s.committed
	do("ship", int(epoch), "")
	if epoch+1 < numberEpochs {
		n.committed.epoch++
		do("failover", int(epoch), "")
	}
	for i, log := range append(s.tails[:], s.committed, s.shipped) {
		if log.reaches(s.shipped) {
			n.committed, n.regrouped = log, true
			do("regroup", i, "")
		}
	}
}
