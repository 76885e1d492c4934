package model

// The model "hostFork" is of volume.Manager.Fork; see journal/forks-on-the-host.md. A volume has
// captured a step, and is forked before that is durable. The child gets the parent's hold, and links to the capture's files.

// The layers are the parent's base, its capture, and the child's first checkpoint.
const (
	forkBase = iota
	forkCapture
	forkOwn
	forkLayers
	forkNone = forkLayers // what a volume names before it is opened, and after it is closed
)

// The states of the parent's capture.
const (
	captureWaiting   = iota
	captureUploaded  // the parent's record names its hold, which the catalog may yet lose
	captureConfirmed // it is published, and the parent has gone on from it
	captureFailed
)

type hostFork struct {
	stored, held, published [forkLayers]bool
	ownLiesOn               uint8

	parent, child uint8 // the layers that their records name
	capture       uint8
	// forking is the layer of a fork whose record is not written yet. Only the agent's memory has it.
	forking   uint8
	hasForked bool
	// hasLinks says that the child reads the capture from the shared files, and isChanged that those have later writes.
	hasLinks, isChanged bool

	isFenced bool
	// mayCreate says that the parent's grant allows new sandboxes.
	mayCreate bool
}

func newHostFork(mayCreate bool) hostFork {
	s := hostFork{child: forkNone, forking: forkNone, mayCreate: mayCreate}
	s.stored[forkBase], s.held[forkBase], s.published[forkBase] = true, true, true
	return s
}

// isNamed reports whether the agent keeps its hold on a layer.
func (s hostFork) isNamed(layer uint8) bool {
	isNext := layer == forkCapture && s.capture == captureUploaded
	isRetained := s.forking == layer && !is("forkRetainsNothing")
	isChilds := s.child == layer && !is("holdIsTheParents")
	return s.parent == layer || isNext || isRetained || isChilds
}

func (s hostFork) isReferenced(layer uint8) bool {
	underCapture := layer == forkBase && s.stored[forkCapture]
	underOwn := s.stored[forkOwn] && s.ownLiesOn == layer
	return s.held[layer] || s.published[layer] || underCapture || underOwn
}

// violation says what is wrong with what the child reads.
func (s hostFork) violation() string {
	switch {
	case s.child == forkNone || s.isFenced:
		return ""
	case !s.stored[s.child]:
		return "layer lost"
	}
	return violationIf(s.hasLinks && s.isChanged, "later writes")
}

type forkStep func(what string, isFair, allowed bool, change func(n *hostFork) (violation string))

func hostForkNext(s hostFork, emit step[hostFork]) {
	take := func(what string, isFair, allowed bool, change func(n *hostFork) string) {
		if n := s; allowed {
			violation := change(&n)
			if violation == "" {
				violation = n.violation()
			}
			emit(what, 0, isFair, n, violation)
		}
	}
	s.parentSteps(take)
	s.childSteps(take)
	s.catalogSteps(take)
}

func (s hostFork) parentSteps(take forkStep) {
	isOpen := s.parent != forkNone
	isPending := s.capture == captureWaiting || s.capture == captureUploaded
	take("upload", true, s.capture == captureWaiting && !s.isFenced, func(n *hostFork) string {
		n.capture, n.stored[forkCapture], n.held[forkCapture] = captureUploaded, true, true
		return ""
	})
	take("publish", true, s.capture == captureUploaded && s.held[forkCapture], func(n *hostFork) string {
		n.capture, n.published[forkCapture], n.parent = captureConfirmed, true, forkCapture
		return ""
	})
	take("fail", true, isPending, func(n *hostFork) string {
		n.capture = captureFailed
		return ""
	})
	isShared := s.hasLinks || s.forking == forkBase
	take("fold", false, isOpen && s.capture == captureFailed && (!isShared || is("foldsIntoSharedFiles")), func(n *hostFork) string {
		n.isChanged = true
		return ""
	})
	take("closeParent", true, isOpen, func(n *hostFork) string {
		n.parent = forkNone
		if isPending {
			n.capture = captureFailed
		}
		return ""
	})
}

func (s hostFork) childSteps(take forkStep) {
	canFork := s.parent != forkNone && s.forking == forkNone && !s.hasForked
	take("beginFork", false, canFork && (s.capture != captureFailed || is("forksAFailedCapture")), func(n *hostFork) string {
		n.forking = s.parent
		return ""
	})
	take("recordFork", true, s.forking != forkNone, func(n *hostFork) string {
		n.child, n.hasLinks, n.forking, n.hasForked = s.forking, s.forking == forkBase, forkNone, true
		return ""
	})
	take("kill", false, s.forking != forkNone, func(n *hostFork) string {
		n.forking = forkNone
		return ""
	})
	// The child moves on the hold that another record names, or on a new pin. Either way the layer must still be there.
	isDurable := s.capture == captureConfirmed || s.capture == captureUploaded && is("movesBeforeTheProof")
	canMove := s.child == forkBase && isDurable && s.stored[forkCapture] && !s.isFenced
	take("move", true, canMove, func(n *hostFork) string {
		n.child, n.hasLinks = forkCapture, false
		n.held[forkCapture] = s.held[forkCapture] || s.capture == captureConfirmed
		return ""
	})
	isPending := s.capture == captureWaiting || s.capture == captureUploaded
	mustWait := isPending && !is("savesAtOnce") || canMove
	isAllowed := s.mayCreate || is("inheritsTheRightToCreate")
	canSave := s.child < forkOwn && s.held[s.child] && !mustWait && isAllowed
	take("save", false, canSave, func(n *hostFork) string {
		n.stored[forkOwn], n.held[forkOwn], n.published[forkOwn] = true, true, true
		n.ownLiesOn, n.child, n.hasLinks = s.child, forkOwn, false
		if !s.mayCreate {
			return "not granted"
		}
		return violationIf(s.hasLinks && isPending, "stored twice")
	})
	take("closeChild", true, s.child != forkNone, func(n *hostFork) string {
		n.child, n.hasLinks = forkNone, false
		return ""
	})
}

func (s hostFork) catalogSteps(take forkStep) {
	take("fence", false, true, func(n *hostFork) string {
		n.isFenced, n.held = true, [forkLayers]bool{}
		return ""
	})
	take("loseUpload", false, s.capture == captureUploaded, func(n *hostFork) string {
		n.held[forkCapture] = false
		return ""
	})
	for layer := range uint8(forkLayers) {
		take("release", true, !s.isNamed(layer), func(n *hostFork) string {
			n.held[layer] = false
			return ""
		})
		take("deleteSnapshot", true, true, func(n *hostFork) string {
			n.published[layer] = false
			return ""
		})
		take("collect", true, !s.isReferenced(layer), func(n *hostFork) string {
			n.stored[layer] = false
			return ""
		})
	}
}

func hostForkClean(s hostFork) bool { return s.stored == [forkLayers]bool{} }
