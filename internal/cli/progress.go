package cli

import (
	"os"
	"time"

	"github.com/mattn/go-isatty"
	"github.com/schollz/progressbar/v3"

	"github.com/tidemark/tidemark/files"
)

// progressBars draws each step's bar on standard error, if that is a terminal.
// Call erase before printing anything else.
func progressBars() (progress files.Progress, erase func()) {
	if !isatty.IsTerminal(os.Stderr.Fd()) {
		return nil, func() {}
	}
	var last *progressbar.ProgressBar
	erase = func() {
		if last != nil {
			_ = last.Finish()
		}
	}
	return func(step string, total int64) func(int64) {
		erase()
		bar := progressbar.NewOptions64(max(total, 1),
			progressbar.OptionSetDescription(escapeLine(step)), progressbar.OptionSetWriter(os.Stderr),
			progressbar.OptionShowBytes(true), progressbar.OptionUseIECUnits(true), progressbar.OptionShowCount(),
			progressbar.OptionSetWidth(20), progressbar.OptionThrottle(100*time.Millisecond),
			progressbar.OptionSetRenderBlankState(true), progressbar.OptionClearOnFinish())
		last = bar
		return func(n int64) { _ = bar.Add64(n) } // retries can exceed the total
	}, erase
}
