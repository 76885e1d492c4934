package life

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// A machine is what tells one computer from another across reboots.
type machine struct {
	// A cloned disk may bring Name and ID with it.
	Name string `json:"name"`
	ID   string `json:"id"`
	// Hardware has the firmware's UUID and the network cards' addresses, which are on no disk.
	Hardware []string `json:"hardware"`
}

func thisMachine() machine {
	m := machine{ID: readWord("/etc/machine-id")}
	m.Name, _ = os.Hostname() // an empty name proves nothing
	if uuid := readWord("/sys/class/dmi/id/product_uuid"); uuid != "" {
		m.Hardware = append(m.Hardware, uuid)
	}
	// Bridges and taps come and go, and have no device.
	cards, _ := filepath.Glob("/sys/class/net/*/device")
	for _, card := range cards {
		if address := readWord(filepath.Join(filepath.Dir(card), "address")); address != "" {
			m.Hardware = append(m.Hardware, address)
		}
	}
	slices.Sort(m.Hardware)
	return m
}

func (m machine) provablySame(other machine) bool {
	return m.Name != "" && m.Name == other.Name && m.ID == other.ID &&
		len(m.Hardware) > 0 && slices.Equal(m.Hardware, other.Hardware)
}

// readWord returns "" for a file that this machine lacks.
func readWord(path string) string {
	text, _ := os.ReadFile(path)
	return strings.TrimSpace(string(text))
}
