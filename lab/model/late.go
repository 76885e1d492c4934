package model

// In the model "command", a user orders the deletion of a sandbox, while others delete and undelete it and its checkpoint.
// The command reads the sandbox, and then sends its request. Either may be late. It must take nothing that has come back since it was given (I17).
type command struct {
	boxTrashed, checkpointTrashed, purged bool
	count, undeletions                    uint8 // the sandbox's count; how many there have really been

	phase        commandPhase
	statesNone   bool  // it is a program that sends no count
	stated       uint8 // the count in its request
	undeletedYet uint8 // how many undeletions there had been when it was given
}

type commandPhase uint8

const (
	notGiven commandPhase = iota
	commandGiven
	commandSent
)

func commandNext(s command, emit step[command]) {
	take := func(what string, allowed bool, violation string, change func(n *command)) {
		if n := s; allowed && !s.purged {
			change(&n)
			emit(what, 0, true, n, violation)
		}
	}
	undelete := func(n *command, counted bool) {
		n.undeletions++
		if counted {
			n.count++
		}
	}
	mayUndelete := s.undeletions < undeletions
	take("trashBox", true, "", func(n *command) { n.boxTrashed = true })
	take("trashCheckpoint", true, "", func(n *command) { n.checkpointTrashed = true })
	take("undeleteBox", s.boxTrashed && mayUndelete, "", func(n *command) {
		n.boxTrashed = false
		undelete(n, !is("sandboxUncounted"))
	})
	// A checkpoint that comes back while its sandbox is in the trash outlives it, so the model leaves that out.
	take("undeleteCheckpoint", s.checkpointTrashed && !s.boxTrashed && mayUndelete, "", func(n *command) {
		n.checkpointTrashed = false
		undelete(n, !is("checkpointUncounted"))
	})
	// A user may also give a new command in place of one that has not succeeded.
	take("give", true, "", func(n *command) {
		n.phase, n.statesNone, n.stated, n.undeletedYet = commandGiven, false, s.count, s.undeletions
	})
	take("giveWithNoCount", true, "", func(n *command) {
		n.phase, n.statesNone, n.stated, n.undeletedYet = commandGiven, true, 0, s.undeletions
	})
	take("read", s.phase == commandGiven, "", func(n *command) {
		n.phase = commandSent
		if is("commandReadsCount") {
			n.stated = s.count
		}
	})
	accepted := s.stated == s.count || s.statesNone && is("noCountPasses")
	take("purge", s.phase == commandSent && accepted, violationIf(s.undeletions > s.undeletedYet, "undeletion undone"), func(n *command) { n.purged = true })
}

func commandClean(s command) bool { return s.purged }

const attestingCalls = 3

// In the model "attest", up to three calls ask to end the holds of one host, which is sometimes silent. Each has a token or
// none, and any try may be late. Once a call has been refused, none of its tries may end the holds (I17).
type attest struct {
	silent, ended bool
	calls         [attestingCalls]attestingCall
	// refusedBare is shard 0's record that a request with no token was refused.
	refusedBare bool
}

type attestingCall struct {
	sent, bare bool
	// These are in the record of its token.
	recordedRefusal, recordedAcceptance bool
	// accepted says that a try is on its way from shard 0 to the hold's shard.
	accepted, toldRefusal bool
}

func attestNext(s attest, emit step[attest]) {
	n := s
	n.silent = !s.silent
	emit("cutOrMend", 0, true, n, "")
	if n := s; is("refusalInMemory") {
		n.refusedBare = false
		for i := range n.calls {
			n.calls[i].recordedRefusal = false
		}
		emit("failOver", 0, false, n, "")
	}
	for i := range s.calls {
		s.stepsOfCall(i, emit)
	}
}

func (s attest) stepsOfCall(i int, emit step[attest]) {
	c := s.calls[i]
	take := func(what string, allowed bool, change func(n *attest, c *attestingCall)) {
		if n := s; allowed && !s.ended {
			change(&n, &n.calls[i])
			emit(what, i, true, n, violationIf(n.ended && c.toldRefusal, "refused and ended"))
		}
	}
	take("send", !c.sent, func(_ *attest, c *attestingCall) { c.sent = true })
	take("sendBare", !c.sent, func(_ *attest, c *attestingCall) { c.sent, c.bare = true, true })
	if c.bare { // This is a fence, which is accepted and recorded in one decision.
		take("refuse", !s.silent, func(n *attest, c *attestingCall) { n.refusedBare, c.toldRefusal = !is("bareRefusalForgotten"), true })
		take("fence", s.silent && !s.refusedBare, func(n *attest, _ *attestingCall) { n.ended = true })
		return
	}
	take("refuse", c.sent && !s.silent && !c.recordedAcceptance, func(_ *attest, c *attestingCall) { c.recordedRefusal, c.toldRefusal = true, true })
	take("accept", c.sent && s.silent && !c.recordedRefusal, func(_ *attest, c *attestingCall) {
		c.accepted, c.recordedAcceptance = true, !is("acceptanceUnrecorded")
	})
	take("release", c.accepted, func(n *attest, _ *attestingCall) { n.ended = true })
}

// attestClean holds once the holds have ended, or no call with a token is left that could end them.
func attestClean(s attest) bool {
	for _, c := range s.calls {
		if !c.bare && !c.toldRefusal {
			return s.ended
		}
	}
	return true
}
