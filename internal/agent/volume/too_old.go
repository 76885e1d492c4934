package volume

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/tidemark/tidemark/internal/base/kvfile"
)

// CheckAdoptable returns an error if a Manager's directory has a volume of this boot from an agent that is too old.
// A Manager would take that for damaged, and its unsaved writes would be lost. It only reads, so another Manager may be running.
func CheckAdoptable(dir string) error {
	entries, _ := os.ReadDir(filepath.Join(dir, volumesDir)) // The adoption deals with whatever cannot be read.
	var tooOld []string
	for _, entry := range entries {
		text, _ := os.ReadFile(filepath.Join(dir, volumesDir, entry.Name(), recordFile))
		var record volumeRecord
		err := json.Unmarshal(text, &record)
		if err == nil && record.Boot == kvfile.BootID() && record.Made == 0 {
			tooOld = append(tooOld, record.Name)
		}
	}
	if len(tooOld) == 0 {
		return nil
	}
	return fmt.Errorf("an agent from before the last release has opened these volumes, and this one cannot take them over: %s; "+
		"put the earlier program back, and checkpoint and close them first", strings.Join(tooOld, ", "))
}
