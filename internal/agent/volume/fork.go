package volume

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/agent/receipt"
)

// forksAtOnce bounds the children that are being made. Each mostly waits for the sync of its record, and those can share a flush.
const forksAtOnce = 32

// A Child describes one fork.
type Child struct {
	Name string
	// SaveAs, if set, is that of its first checkpoint.
	SaveAs string
	// Receipt is as in OpenOptions.
	Receipt *receipt.Receipt
}

// Fork opens volumes on a token's capture of v. They have v's terms, and use its hold. It waits for the catalog only if
// that capture is durable and v's chain no longer has it, and for the bucket only if the capture's files cannot be shared.
//
// After an error it leaves no child, unless the Manager is closed.
func (m *Manager) Fork(ctx context.Context, v *Volume, token string, children []Child) ([]*Volume, error) {
	if err := v.Broken(); err != nil {
		return nil, err
	}
	p, err := finder{v: v, volumes: len(children)}.capture(ctx, token)
	if err != nil {
		return nil, err
	}
	made := make([]*Volume, len(children))
	var all errgroup.Group
	all.SetLimit(forksAtOnce)
	for i, child := range children {
		all.Go(func() (err error) {
			made[i], err = m.add(child.Name, func() (*Volume, error) { return p.fork(v, child) })
			return err
		})
	}
	err = all.Wait()
	p.release()
	if err == nil {
		return made, nil
	}
	for i, child := range made {
		if child != nil && children[i].Receipt != nil {
			err = errors.Join(err, child.ForgetOpening())
		}
		if child != nil {
			err = errors.Join(err, child.Close(ctx))
		}
	}
	return nil, err
}

func (p *point) fork(parent *Volume, child Child) (*Volume, error) {
	record := volumeRecord{Name: child.Name, Borrowed: true}
	record.Opened, record.SaveAs = p.at.Generation, child.SaveAs
	parent.mu.Lock()
	// No node is asked for the time. An earlier beginning only makes the child's checkpoints displace less.
	record.Writer = writerRecord{Began: parent.record.Writer.Began, Confirmed: parent.record.Writer.Confirmed}
	parent.mu.Unlock()
	v, err := p.open(parent, record, func(v *Volume) error {
		p.makeStart(v)
		if child.Receipt != nil {
			if err := v.receipts().Create(receipt.OpenKey, child.Receipt); err != nil {
				return err
			}
		}
		return v.m.unlinkClosed(v.name)
	})
	if err != nil {
		return nil, err
	}
	p.begin(v, nil)
	return v, nil
}
