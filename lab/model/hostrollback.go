package model

// The model "hostRollback" is of volume.Manager.RollBack; see journal/forks-on-the-host.md. A
// sandbox's writer goes back to an earlier checkpoint at once, and tells the catalog by a checkpoint of those files.

// What the sandbox's head has.
const (
	headOld        = iota // the checkpoint before the capture
	headCapture           // a capture that was still waiting at the rollback
	headRolledBack        // the target's files
	headRivals            // a checkpoint of a host that has taken the sandbox over
)

type hostRollback struct {
	// isInChain says that the writer's hold covers the target. Otherwise a merge has left it behind.
	isInChain bool
	// mayRollBack says that the writer's grant allows it. A renewal may change that at any time.
	mayRollBack bool

	hasSnapshot, isStored, isPinned bool // of the target
	holdsOldChain                   bool
	readsTarget                     bool // the volume has gone back

	isCaptureWaiting, isRollbackWaiting bool
	isRollbackRefused                   bool // its own capture has failed, and the volume still has the target's files
	head                                uint8
	isDeposed                           bool
}

func newHostRollback(isInChain, mayRollBack bool) hostRollback {
	return hostRollback{isInChain: isInChain, mayRollBack: mayRollBack, hasSnapshot: true, isStored: true, holdsOldChain: true, isCaptureWaiting: true}
}

func hostRollbackNext(s hostRollback, emit step[hostRollback]) {
	take := func(what string, allowed bool, violation string, change func(n *hostRollback)) {
		if n := s; allowed {
			change(&n)
			emit(what, 0, true, n, violation)
		}
	}
	isCovered := s.isInChain && s.holdsOldChain
	take("pin", s.hasSnapshot && !s.readsTarget, "", func(n *hostRollback) { n.isPinned = true })
	isProtected := isCovered || s.isPinned || s.hasSnapshot && is("looksWithoutAPin")
	take("rollBack", isProtected && !s.readsTarget && s.mayRollBack, "", func(n *hostRollback) { n.readsTarget, n.isRollbackWaiting = true, true })

	// The capture's chain may lie on a merge, and so need not cover the target.
	isNeeded := s.isInChain && s.readsTarget && !s.isPinned && !is("advanceDropsTheOldHold")
	take("releaseOldChain", !s.isCaptureWaiting && !isNeeded, "", func(n *hostRollback) { n.holdsOldChain = false })

	isWriter := !s.isDeposed || is("ignoresTheGeneration")
	deposed := violationIf(s.isDeposed, "stale writer")
	take("publishCapture", s.isCaptureWaiting && isWriter, violationIf(s.head == headRolledBack, "rollback undone"), func(n *hostRollback) {
		n.isCaptureWaiting, n.head = false, headCapture
	})
	isItsTurn := !s.isCaptureWaiting || is("rollbackOvertakes")
	isAllowed := s.mayRollBack || is("onlyTheAgentChecks")
	violation := deposed + violationIf(!s.mayRollBack, "not granted")
	moveHead := func(n *hostRollback) {
		n.isRollbackWaiting, n.isRollbackRefused, n.head = false, false, headRolledBack
		n.isPinned = true // the new layer's hold covers the target
	}
	take("publishRollback", s.isRollbackWaiting && isItsTurn && isWriter && isAllowed, violation, moveHead)
	take("publishLater", s.isRollbackRefused && isWriter && (isAllowed || is("laterCheckpointsSayNothing")), violation, moveHead)
	take("refuseRollback", s.isRollbackWaiting && isItsTurn && !s.mayRollBack, "", func(n *hostRollback) {
		n.isRollbackWaiting, n.isRollbackRefused = false, true
	})
	take("refuseDeposed", s.isDeposed, "", func(n *hostRollback) { n.isCaptureWaiting, n.isRollbackWaiting = false, false })
	take("renew", true, "", func(n *hostRollback) { n.mayRollBack = !s.mayRollBack })
	take("takeOver", !s.isDeposed, "", func(n *hostRollback) { n.isDeposed, n.head = true, headRivals })

	take("deleteTarget", s.hasSnapshot, "", func(n *hostRollback) { n.hasSnapshot = false })
	isReferenced := s.hasSnapshot || s.isPinned || isCovered
	take("collect", s.isStored && !isReferenced, violationIf(s.readsTarget, "layer lost"), func(n *hostRollback) { n.isStored = false })
}

func hostRollbackClean(s hostRollback) bool { return !s.isCaptureWaiting && !s.isRollbackWaiting }
