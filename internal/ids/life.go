package ids

import (
	"regexp"
	"strconv"
)

// A Life says which of a machine's holders is meant. Its String is the boot ID under which that holder registers.
type Life struct {
	// Boot is the kernel's boot ID.
	Boot string
	// Directory names the state directory of a command. Containers share a boot, but die one by one.
	Directory string
	// Number is 1 at first, and rises with each fence that the boot has outlived.
	Number int
}

func (l Life) String() string {
	text := l.Boot
	if l.Directory != "" {
		text += "." + l.Directory
	}
	if l.Number > 1 {
		text += "." + strconv.Itoa(l.Number)
	}
	return text
}

// Other programs choose their boot IDs freely, so a dot ends the boot only after a UUID.
var lifeForm = regexp.MustCompile(`^([0-9a-f]{8}(?:-?[0-9a-f]{4}){3}-?[0-9a-f]{12})\.`)

// BootOf returns the part of a registered boot ID that all lives of one boot share.
func BootOf(registered string) string {
	if match := lifeForm.FindStringSubmatch(registered); match != nil {
		return match[1]
	}
	return registered
}
