package files

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/image"
	"github.com/tidemark/tidemark/internal/image/ext4"
	"github.com/tidemark/tidemark/layer"
)

// The files of an imported image.
const (
	ImageDisk = "disk"
	// ImageConfig has the image's JSON, with its entry point and its environment.
	ImageConfig = layer.HiddenPrefix + "image"
	imageMemory = "memory"
)

// The labels of an imported image. The first is for people, and the others let later imports find their bases.
const (
	ImageLabel  = "tidemark.image"
	RootLabel   = "tidemark.image.root"
	StagesLabel = "tidemark.image.stages"
)

// ImportOptions describe the snapshot of a container image.
type ImportOptions struct {
	Image *api.ImageSource
	// Size is that of the disk.
	Size int64
	// Memory, if set, adds a file "memory" with so many zeros, in which a VM can boot.
	Memory int64
	// Base is an imported snapshot with which to share layers. The default is the
	// one in the host's grant, or else the best in the namespace, if the host may list that.
	Base      string
	Namespace string
	Labels    map[string]string
	// These are as in PushOptions, which says what NoEncryption gains and when to set it. TempDir gets the disk too.
	TTL          time.Duration
	Started      time.Time
	NoEncryption bool
	TempDir      string
	Progress     Progress
	// ListBudget is the memory for the list of all layers' files, at about 350 bytes for each. The default is 1 GiB.
	ListBudget int64
	// ScratchBudget, if set, limits the bytes in TempDir. An archive must then be a plain tar file, which needs no copy there.
	ScratchBudget int64
	// BeforeUnpacking, if set with ScratchBudget, is told the size of each write to the disk in TempDir. An error ends the import.
	BeforeUnpacking func(bytes int64) error
	// MakeRoom, if set, is told the size of each write of the disk or of a layer to TempDir, before it is made.
	// Many goroutines call it at once.
	MakeRoom func(bytes int64)
	// Workers limits how many cores pack the layers. The default is all.
	Workers int
	// OnBadBase, if set, is told why a base cannot be shared. The import goes on without it.
	OnBadBase func(error)
	// BeforePublish is as in client.PublishOptions.
	BeforePublish func(*api.PublishRequest) error
}

func (o ImportOptions) check() error {
	if o.Memory%layer.BlockSize != 0 || uint64(o.Memory) > ext4.MaxSize {
		return fmt.Errorf("%w: the memory's size must be a multiple of 4 KiB, such as 1GiB, and at most 1 TiB", api.InvalidArgument)
	}
	for name := range o.Labels {
		if strings.HasPrefix(name, ImageLabel) {
			return fmt.Errorf("%w: labels that begin with %s are the import's own; choose another", api.InvalidArgument, ImageLabel)
		}
	}
	return nil
}

// An importJob is the state of one call of Import.
type importJob struct {
	*job
	options ImportOptions
	image   *image.Image
	stages  []string // the name of the disk after each of the image's layers
	file    *os.File
	disk    *image.Disk

	stack  stack
	chain  *layer.Chain // of the stack, or nil if that is empty
	stored []string     // the stage of each layer in the stack
	// unstored are the ranges in which the disk may differ from the chain's.
	unstored []layer.Extent
}

// Import publishes a snapshot whose file "disk" is an ext4 file system with a container image's files. It shares the
// layers of an earlier import for as far as both images are the same. docs/how-to/images.md is the guide.
//
// It uploads nothing until the whole image is unpacked and checked. If the disk is too small, the error is
// api.DoesNotFit. It returns both a snapshot and an error only if it could not yet release a hold of its own.
func Import(ctx context.Context, host *client.Host, o ImportOptions) (_ *api.Snapshot, err error) {
	if err := o.check(); err != nil {
		return nil, err
	}
	began, err := host.Client().BeginAt(ctx, o.Started)
	if err != nil {
		return nil, err
	}
	j := &importJob{job: &job{host: host, encrypt: !o.NoEncryption, tempDir: o.TempDir, makeRoom: o.MakeRoom, progress: o.Progress}, options: o}
	defer j.close()
	if err := j.begin(ctx); err != nil {
		return nil, err
	}
	hold, err := j.holdBase(ctx)
	if err != nil {
		return nil, err
	}
	if hold != nil {
		defer func() { err = hold.ReleaseAfter(ctx, err) }()
		j.host = host.Citing(hold.ID())
		if err := j.adopt(ctx, hold); err != nil {
			return nil, err
		}
	}
	for _, layers := range chooseStages(j.image.Layers, j.disk.Layers(), min(maxNewStages, maxStages-len(j.stored))) {
		if err := j.unpack(ctx, layers); err != nil {
			return nil, err
		}
		if err := j.storeStage(ctx); err != nil {
			return nil, err
		}
	}
	if err := j.storeConfig(ctx); err != nil {
		return nil, err
	}
	return j.publish(ctx, j.stack.held(), j.stack.objects, client.PublishOptions{
		Namespace: o.Namespace, Labels: j.labels(host), TTL: o.TTL, Began: began, BeganConfirmed: true, BeforePublish: o.BeforePublish,
	})
}

// begin opens the image, and makes an empty disk.
func (j *importJob) begin(ctx context.Context) (err error) {
	o := j.options
	var spool *image.Spool
	if o.ScratchBudget == 0 {
		spool = &image.Spool{NewFile: j.scratch, MaxBytes: 10 * o.Size}
	}
	j.image, j.stages, err = openImage(ctx, o.Image, o.Size, spool)
	if err != nil {
		return err
	}
	j.file, err = j.scratch()
	if err != nil {
		return err
	}
	if err := j.file.Truncate(o.Size); err != nil {
		return err
	}
	j.disk, err = j.image.NewDisk(o.withinScratchBudget(j.makingRoom(j.file)), o.Size, cmp.Or(o.ListBudget, 1<<30))
	return err
}

// unpack goes on until the disk has so many of the image's layers.
func (j *importJob) unpack(ctx context.Context, layers int) error {
	var total int64
	for _, l := range j.image.Layers[j.disk.Layers():layers] {
		total += l.Size
	}
	advance := j.progress.begin(fmt.Sprintf("unpack %d/%d", layers, len(j.stages)), total)
	for j.disk.Layers() < layers {
		if err := j.disk.AddLayer(ctx, advance); err != nil {
			return err
		}
	}
	j.unstored = nil
	for _, run := range j.disk.TakeChanges() {
		j.unstored = append(j.unstored, layer.Extent{Offset: int64(run.Start) * ext4.BlockSize, Length: int64(run.Count) * ext4.BlockSize})
	}
	return nil
}

// storeStage adds a layer with what the last call of unpack has changed.
func (j *importJob) storeStage(ctx context.Context) error {
	in := layer.Input{Name: ImageDisk, Size: j.options.Size, Data: j.file, Extents: j.unstored, Whole: j.chain == nil}
	if j.chain != nil {
		in.Base = j.chain.Image(ImageDisk)
	}
	j.stored = append(j.stored, j.stages[j.disk.Layers()-1])
	return j.store(ctx, fmt.Sprintf("pack %d/%d", j.disk.Layers(), len(j.stages)), in)
}

// storeConfig adds the last layer, which is never shared. Two images with the same files may differ in a secret of their environment.
func (j *importJob) storeConfig(ctx context.Context) error {
	size := int64(len(j.image.Config))
	inputs := []layer.Input{{Name: ImageConfig, Size: size, Data: bytes.NewReader(j.image.Config), Extents: []layer.Extent{{Length: size}}, Whole: true}}
	if j.options.Memory > 0 {
		inputs = append(inputs, layer.Input{Name: imageMemory, Size: j.options.Memory, Whole: true})
	}
	return j.store(ctx, "pack", inputs...)
}

// store builds a layer, and puts it on the stack.
func (j *importJob) store(ctx context.Context, step string, inputs ...layer.Input) error {
	b := j.builder(step, layer.DataSize(inputs))
	b.Parent = j.chain
	b.Workers = j.options.Workers
	object, err := b.Build(ctx, inputs...)
	if err != nil {
		return err
	}
	if err := object.Detach(b.NewScratch); err != nil { // the next of the image's layers changes the disk
		return err
	}
	j.stack = j.stack.with(object)
	if j.chain == nil {
		j.chain, err = layer.OpenWith(ctx, j.stack, openingWith(object.Key))
	} else {
		j.chain, err = j.chain.Extend(j.stack, object)
	}
	return err
}

// openingWith has a pool, so that each layer's sums are loaded once for all that are built on it.
func openingWith(key *layer.Key) layer.OpenOptions {
	const poolBytes = 128 << 20
	return layer.OpenOptions{Key: key, Pool: layer.NewIndexPool(poolBytes)}
}

// labels leaves out those of the import's own labels that a grant does not allow.
func (j *importJob) labels(host *client.Host) map[string]string {
	labels := map[string]string{ImageLabel: j.image.ID(), RootLabel: j.stages[0], StagesLabel: strings.Join(j.stored, ".")}
	if grant, has := host.Grant(); has {
		maps.DeleteFunc(labels, func(name, _ string) bool { return !slices.Contains(grant.HostLabels, name) })
	}
	maps.Copy(labels, j.options.Labels)
	return labels
}

// A stack is a layer.Source: the first layers of a held chain, and on them layers that are not uploaded yet.
type stack struct {
	hold    *client.Hold
	layers  []*api.Layer
	objects []*layer.Object
}

func (s stack) held() []*api.Layer { return s.layers[:len(s.layers)-len(s.objects)] }

func (s stack) with(object *layer.Object) stack {
	l := &api.Layer{Id: fmt.Sprint("new-", len(s.layers)), Spec: &api.LayerSpec{Kind: object.Kind, Size: object.Size}}
	return stack{s.hold, append(slices.Clip(s.layers), l), append(slices.Clip(s.objects), object)}
}

// Chain implements layer.Source.
func (s stack) Chain() []*api.Layer { return s.layers }

// ReadRange implements layer.Source.
func (s stack) ReadRange(ctx context.Context, i int, p []byte, offset int64) error {
	if i < len(s.held()) {
		return s.hold.ReadRange(ctx, i, p, offset)
	}
	_, err := s.objects[i-len(s.held())].ReadAt(p, offset)
	return err
}
