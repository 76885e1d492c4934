package agent

import (
	"sync"

	"github.com/tidemark/tidemark/internal/agent/fusedev"
	"github.com/tidemark/tidemark/internal/agent/resume"
	"github.com/tidemark/tidemark/internal/agent/vmm"
	"github.com/tidemark/tidemark/internal/agent/volumefs"
	"github.com/tidemark/tidemark/volume"
)

// newPrefetcher connects package resume to the file system, which need not exist yet.
func (a *agent) newPrefetcher() *resume.Prefetcher {
	device := sync.OnceValues(a.mountDevice)
	return resume.New(resume.Options{
		Push: func(image *volume.Image, runs []fusedev.Pages) error {
			return a.fs.Push(image, runs)
		},
		Touched: func(pid int, image *volume.Image) ([]uint32, error) {
			mount, err := device()
			if err != nil {
				return nil, err
			}
			return vmm.TouchedPages(pid, vmm.Files{Device: mount, Memory: volumefs.ImageInode(image), MemorySize: image.Size()})
		},
		FillRate: a.FillRate,
		// A fill that took more would evict much of what other VMs are using.
		FillLimit: a.CacheBytes / 4,
		Log:       a.Log,
	})
}
