package life

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// A machine has the facts that identify one computer across reboots.
type machine struct {
	// Name and ID are stored on disk, so a cloned disk may copy them to another machine.
	Name string `json:"name"`
	ID   string `json:"id"`
	// Hardware has the firmware's UUID and the network cards' addresses, which are not stored on
	// disk.
	Hardware []string `json:"hardware"`
}

func thisMachine() machine {
	m := machine{ID: readWord("/etc/machine-id")}
	m.Name, _ = os.Hostname() // an empty name proves nothing
	if uuid := readWord("/sys/class/dmi/id/product_uuid"); uuid != "" {
		m.Hardware = append(m.Hardware, uuid)
	}
	// We skip bridges and taps, which come and go. Only real cards have a device entry.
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

// MachineFingerprint returns a word that this computer has in every boot, and that a copy of its disk
// does not have elsewhere. It is empty if the hardware has no identity.
func MachineFingerprint() string {
	m := thisMachine()
	if m.Name == "" || len(m.Hardware) == 0 {
		return ""
	}
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q %q", m.Name, m.ID, m.Hardware))
	return hex.EncodeToString(sum[:12])
}

// readWord returns the trimmed contents of a file, or "" if this machine lacks the file.
func readWord(path string) string {
	text, _ := os.ReadFile(path)
	return strings.TrimSpace(string(text))
}
