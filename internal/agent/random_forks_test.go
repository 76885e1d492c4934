package agent_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/api"
)

// TestRandomWorkWithForks also forks and rolls back at captures, which mostly are not durable yet.
func TestRandomWorkWithForks(t *testing.T) { workAtRandom(t, withForks) }

// branch captures the volume, and then forks it or rolls it back.
func (s *sandbox) branch() error {
	if err := s.capture(); err != nil {
		return err
	}
	target := s.waiting[len(s.waiting)-1]
	if s.random.IntN(2) == 0 {
		return s.forkAt(target)
	}
	if err := errors.Join(s.write("disk", "disk"), s.write("memory", "memory.diff")); err != nil {
		return err
	}
	return s.rollBackTo(target)
}

// forkAt has a child work and save, while its parent goes on.
func (s *sandbox) forkAt(target waitingCapture) error {
	child := *s
	child.name, child.content, child.waiting, child.mapping = s.name+"-child", target.content.clone(), nil, nil
	_, err := s.h.ForkVolume(s.h.w.ctx, &api.ForkVolumeRequest{
		Checkpoint: &api.CheckpointVolumeRequest{Name: s.name}, Capture: target.Token, Children: []*api.Fork{{Name: child.name}},
	})
	if err != nil {
		return err
	}
	if err := errors.Join(s.write("disk", "disk"), child.mapAndCompare(), child.write("disk", "disk"), child.capture()); err != nil {
		return err
	}
	return child.leave()
}

func (s *sandbox) rollBackTo(target waitingCapture) error {
	s.mapping.unmap()
	s.mapping = nil
	resp, err := s.h.RollBackVolume(s.h.w.ctx, &api.RollBackVolumeRequest{Name: s.name, To: &api.RollBackVolumeRequest_Capture{Capture: target.Token}})
	if err != nil {
		return err
	}
	s.content = target.content.clone()
	s.waiting = append(s.waiting, waitingCapture{s.h.CaptureOf(s.name, resp.Capture), target.content})
	return s.mapAndCompare()
}

// mapAndCompare is for a volume that has just been opened on its content.
func (s *sandbox) mapAndCompare() (err error) {
	s.mapped = slices.Clone(s.content["memory"])
	s.mapping, err = newMapping(s.h.w, s.h.Path(s.name, "memory"))
	if err != nil {
		return err
	}
	if diff, err := os.ReadFile(s.h.Path(s.name, "memory.diff")); err != nil || !bytes.Equal(diff, s.mapped) {
		return fmt.Errorf("wrong bytes in the memory diff of %s (%v)", s.name, err)
	}
	return s.compareVolume(s.name, "of a capture", s.content)
}
