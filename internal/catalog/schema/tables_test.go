package schema

import (
	"os"
	"regexp"
	"testing"
)

// Two tables with one letter would read each other's rows, and the compiler does not notice.
func TestEachTableHasALetterOfItsOwn(t *testing.T) {
	var source []byte
	for _, file := range []string{"keys.go", "../tenants/rows.go"} {
		text, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		source = append(source, text...)
	}
	tables := map[string]string{}
	for _, match := range regexp.MustCompile(`([Tt]able\w+) += '(.)'`).FindAllStringSubmatch(string(source), -1) {
		name := match[1]
		letter := match[2]
		if other, taken := tables[letter]; taken {
			t.Errorf("%s and %s both have the letter %s", other, name, letter)
		}
		tables[letter] = name
	}
	if len(tables) == 0 {
		t.Fatal("keys.go has no tables")
	}
}
