package files

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/image"
	"github.com/tidemark/tidemark/internal/image/ext4"
)

// A stage is the disk as it is after an image's first few layers. An import stores some of its stages, each as one
// layer, and lists their names in StagesLabel. A name is only a hint: it need not be unique, and may be a lie.

const (
	// stageFormat must change whenever the same layers would give other bytes. Otherwise imports would try useless bases.
	stageFormat = "ext4 2"
	// These leave most of a chain's depth to the sandboxes.
	maxStages    = 24
	maxNewStages = 16
	// minStage is how many of an image's bytes are worth a layer.
	minStage = 64 << 10
	// maxCandidates bounds the search for a base.
	maxCandidates = 20_000
)

func openImage(ctx context.Context, from *api.ImageSource, size int64, spool *image.Spool) (_ *image.Image, stages []string, err error) {
	if err := ext4.CheckSize(size); err != nil {
		return nil, nil, fmt.Errorf("%w: %w", api.InvalidArgument, err)
	}
	m, err := image.Open(ctx, from, spool)
	if err != nil {
		return nil, nil, err
	}
	sum := sha256.New()
	fmt.Fprintln(sum, stageFormat, size)
	for _, l := range m.Layers {
		fmt.Fprintln(sum, l.Digest)
		stages = append(stages, hex.EncodeToString(sum.Sum(nil)[:6]))
	}
	return m, stages, nil
}

// InspectImage returns an image's ID, and its stages for FindImageBase. It reads none of the image's layers.
func InspectImage(ctx context.Context, from *api.ImageSource, size int64) (*api.InspectImageResponse, error) {
	m, stages, err := openImage(ctx, from, size, nil)
	if err != nil {
		return nil, err
	}
	return &api.InspectImageResponse{Id: m.ID(), Stages: stages, Config: strings.ToValidUTF8(string(m.Config), "?")}, nil
}

// FindImageBase returns the snapshot of a namespace that claims the latest of an image's stages, or "". Import calls
// it by itself. A scheduler calls it for a host that may not list snapshots, and puts the result into that host's grant.
func FindImageBase(ctx context.Context, c *client.Client, namespace string, stages []string) (string, error) {
	if len(stages) == 0 {
		return "", nil
	}
	var best *api.Snapshot
	var most, seen int
	for s, err := range c.Find(ctx, client.Query{Namespace: namespace, Labels: map[string]string{RootLabel: stages[0]}}) {
		if err != nil {
			return "", err
		}
		// The newest wins a tie, so that the import which has found a base unusable takes its place.
		_, layers := commonStage(stagesOf(s), stages)
		if layers > 0 && cmp.Or(layers-most, cmp.Compare(s.CreatedUnixMs, best.GetCreatedUnixMs())) > 0 {
			best, most = s, layers
		}
		seen++
		if seen == maxCandidates {
			break
		}
	}
	return best.GetId(), nil
}

func stagesOf(s *api.Snapshot) []string { return strings.Split(s.Labels[StagesLabel], ".") }

// commonStage finds the last stored stage that an image has too. It returns that
// stage's depth in the stored chain, and how many of the image's layers it has.
func commonStage(stored, stages []string) (depth, layers int) {
	for _, stage := range stored[:min(len(stored), maxStages)] {
		next := slices.Index(stages, stage) + 1
		leavesRoom := depth+1 < maxStages || next == len(stages)
		if next <= layers || !leavesRoom {
			break
		}
		depth++
		layers = next
	}
	return depth, layers
}

// chooseStages returns after how many layers to store a stage, given that some are stored already. It chooses
// at most room: the whole image, then the image without its last layer, and then those that add the most.
func chooseStages(layers []image.Layer, stored, room int) (chosen []int) {
	added := map[int]int64{}
	var pending int64
	for count := stored + 1; count <= len(layers); count++ {
		pending += layers[count-1].Size
		if pending >= minStage || count == len(layers) {
			chosen = append(chosen, count)
			added[count] = pending
			pending = 0
		}
	}
	slices.SortStableFunc(chosen[:max(len(chosen)-2, 0)], func(a, b int) int { return cmp.Compare(added[a], added[b]) })
	return slices.Sorted(slices.Values(chosen[max(len(chosen)-room, 0):]))
}
