package volume

import (
	"context"
	"errors"
	"fmt"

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
	// Grant, if set, gives it terms of its own.
	Grant string
}

// A ForkPoint names the capture on which children are opened.
type ForkPoint struct {
	Token string
	// Grant names the capture's snapshot. It is used only if the volume's holds do not cover that.
	Grant string
}

// Fork opens volumes on a capture of v. They use v's hold. It waits for the catalog only if a child has a grant, or if that
// capture is durable and v's chain no longer has it. It waits for the bucket only if the capture's files cannot be shared.
//
// If a grant gets no answer, it returns the children with the error, and GrantForks can go on. After any other
// error it leaves no child, unless the Manager is closed.
func (m *Manager) Fork(ctx context.Context, v *Volume, at ForkPoint, children []Child) ([]*Volume, error) {
	if err := v.Broken(); err != nil {
		return nil, err
	}
	p, err := finder{v: v, volumes: len(children), grant: at.Grant}.capture(ctx, at.Token)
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
		err = m.GrantForks(ctx, children)
		if err == nil || mayPass(err) || ctx.Err() != nil { // A grant makes only one hold, so a repeat needs the same children.
			return made, err
		}
	}
	for i, child := range made {
		if child != nil && children[i].Receipt != nil {
			err = errors.Join(err, child.Receipts.ForgetOpening())
		}
		if child != nil {
			err = errors.Join(err, child.Close(ctx))
		}
	}
	return nil, err
}

// GrantForks extends each child that has a grant, unless it has left its parent's terms already.
func (m *Manager) GrantForks(ctx context.Context, children []Child) error {
	var all errgroup.Group
	for _, child := range children {
		v := m.Volume(child.Name)
		if child.Grant == "" || v == nil {
			continue
		}
		v.mu.Lock()
		isBorrowed := v.record.Borrowed
		v.mu.Unlock()
		if !isBorrowed {
			continue
		}
		all.Go(func() error {
			if err := v.Grant.Extend(ctx, child.Grant); err != nil {
				return fmt.Errorf("the grant of %s: %w", child.Name, err)
			}
			return nil
		})
	}
	return all.Wait()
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
			if err := v.Receipts.dir().Create(receipt.OpenKey, child.Receipt); err != nil {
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
