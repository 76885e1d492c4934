package agent

import (
	"github.com/tidemark/tidemark/internal/agent/fusedev"
	"github.com/tidemark/tidemark/internal/agent/resume"
	"github.com/tidemark/tidemark/internal/agent/vmm"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/internal/agent/volumefs"
)

// newPrefetcher connects package resume to the file system, which need not exist yet.
func (a *agent) newPrefetcher() *resume.Prefetcher {
	return resume.New(resume.Options{
		Push: func(image *volume.Image, runs []fusedev.Pages) error {
			return a.fs.Push(image, runs)
		},
		Touched: func(pid int, image *volume.Image) ([]uint32, error) {
			return vmm.TouchedPages(pid, vmm.Files{Device: a.device, Memory: volumefs.ImageInode(image), MemorySize: image.Size()})
		},
		FillRate: a.FillRate,
		// A fill that took more would evict much of what other VMs are using.
		FillLimit: a.CacheBytes / 4,
		Log:       a.Log,
	})
}
