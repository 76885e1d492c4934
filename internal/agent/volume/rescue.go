package volume

import (
	"errors"
	"slices"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/base/clock"
)

// Where hosts need grants, a chain that has lost its hold has nothing to cite for another. A volume
// gets a new grant, but an Image outlives grants and is shared. So it borrows the authority of any
// of its volumes, and pins a stand-in chain with that. The stand-in is the Image's alone: a volume
// that took it as its base would inherit the terms of another sandbox.

// rescuePause bounds how often reads that wait for an Image cause another try.
const rescuePause = time.Second

// rescueImages runs until the Manager is closed. It acts whenever a hold has been refused, or a
// volume has been given a grant.
func (m *Manager) rescueImages() {
	for {
		select {
		case <-m.holds.rescue:
		case <-m.tasks.ctx.Done():
			return
		}
		for _, v := range m.Volumes() {
			if v.image == nil || !errors.Is(v.image.holding().problem(), api.NotGranted) {
				continue
			}
			if err := v.rescueImage(); err != nil {
				m.log.Debug("a volume cannot give its memory image a hold", "volume", v.name, "error", err)
			}
		}
		if !clock.Sleep(m.tasks.ctx, rescuePause) {
			return
		}
	}
}

func (v *Volume) rescueImage() error {
	ctx, cancel := v.rescueTimeout.Try(v.ctx, checkTimeout)
	defer cancel()
	chains, _, err := v.retainChains()
	if err != nil {
		return err
	}
	for _, c := range chains {
		defer c.Release()
	}
	chains = slices.DeleteFunc(chains, func(c *chain) bool { return c.problem() != nil })
	cited, err := settledHoldsOf(ctx, chains...)
	if err != nil || len(cited) == 0 {
		return err
	}
	image := v.image
	retained := image.Retain()
	if !retained {
		return nil
	}
	defer image.Release()
	standIn, err := v.m.holds.holdChain(ctx, (*chain).open, func(host *client.Host) (*client.Hold, error) {
		return host.Citing(cited...).PinLayerWithKey(ctx, image.chain.head(), image.chain.record.Key)
	})
	if err != nil {
		return err
	}
	if err := image.save(standIn); err != nil {
		standIn.Release()
		return err
	}
	image.chain.setStandIn(standIn)
	return nil
}

// holding returns the chain whose hold keeps the Image's layers.
func (i *Image) holding() *chain {
	if standIn := i.chain.standIn.Load(); standIn != nil {
		return standIn
	}
	return i.chain
}

// setStandIn takes over the caller's use of a chain, which may be nil, and releases the one before.
func (c *chain) setStandIn(standIn *chain) {
	old := c.standIn.Swap(standIn)
	if old != nil {
		old.Release()
	}
}
