// Reuse is a -toolexec for go build, which compiles a package again only if its files or its imports' export data have changed.
//
// The go command compiles every package that depends on a changed one, although the compiler reads only
// the export data of its imports. A planted bug seldom changes that. The results are kept beside this program.
package main

import (
	"crypto/sha256"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

func main() {
	if err := runOrReuse(os.Args[1:]); err != nil {
		log.Fatal(err)
	}
}

// These flags name further inputs or outputs.
var unusualFlag = regexp.MustCompile(`^-(embedcfg|symabis|asmhdr|coveragecfg|pgoprofile)`)

func runOrReuse(args []string) error {
	tool := exec.Command(args[0], args[1:]...)
	tool.Stdout, tool.Stderr = os.Stdout, os.Stderr
	tool.Env = append(os.Environ(), "GOGC=800") // The tools end too soon for their garbage to matter.
	compiles := filepath.Base(args[0]) == "compile" && slices.Contains(args, "-importcfg")
	if !compiles || slices.ContainsFunc(args, unusualFlag.MatchString) {
		return tool.Run()
	}
	digest, err := digestOf(args)
	if err != nil {
		return err
	}
	kept := filepath.Join(filepath.Dir(os.Args[0]), digest)
	output := args[slices.Index(args, "-o")+1]
	if _, err := os.Stat(kept); err == nil {
		return copyFile(kept, output)
	}
	if err := tool.Run(); err != nil {
		return err
	}
	return copyFile(output, kept)
}

// digestOf returns a hash of all that the compiler reads.
func digestOf(args []string) (string, error) {
	hash := sha256.New()
	for i, arg := range args[1:] {
		input := []byte(arg)
		var err error
		switch flag := args[i]; {
		case flag == "-o", flag == "-trimpath", flag == "-buildid": // These differ in every build.
			continue
		case flag == "-importcfg":
			input, err = digestOfImports(arg)
		case strings.HasSuffix(arg, ".go"):
			input, err = os.ReadFile(arg)
		}
		if err != nil {
			return "", err
		}
		fmt.Fprintf(hash, "%d %s", len(input), input)
	}
	return fmt.Sprintf("%x", hash.Sum(nil)), nil
}

func digestOfImports(config string) ([]byte, error) {
	text, err := os.ReadFile(config)
	if err != nil {
		return nil, err
	}
	hash := sha256.New()
	for line := range strings.Lines(string(text)) {
		if !strings.HasPrefix(line, "packagefile ") {
			fmt.Fprint(hash, line)
			continue
		}
		name, archive, _ := strings.Cut(strings.TrimSpace(line), "=")
		fmt.Fprintln(hash, name)
		if err := copyExportData(hash, archive); err != nil {
			return nil, err
		}
	}
	return hash.Sum(nil), nil
}

// An archive's first member has the export data, after some lines that include the build's ID.
var archiveStart = regexp.MustCompile("^!<arch>\n__.PKGDEF .* (\\d+) *`\n((?:.+\n)+\n)")

func copyExportData(to io.Writer, archive string) error {
	file, err := os.Open(archive)
	if err != nil {
		return err
	}
	defer file.Close()
	start, err := io.ReadAll(io.LimitReader(file, 1024))
	if err != nil {
		return err
	}
	found := archiveStart.FindSubmatch(start)
	if found == nil {
		return fmt.Errorf("%s does not begin with export data", archive)
	}
	size, _ := strconv.Atoi(string(found[1])) // they are digits
	_, err = io.Copy(to, io.NewSectionReader(file, int64(len(found[0])), int64(size-len(found[2]))))
	return err
}

// copyFile never lets another build see a part of the copy.
func copyFile(from, to string) error {
	data, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	partial := fmt.Sprint(to, ".", os.Getpid())
	if err := os.WriteFile(partial, data, 0o644); err != nil {
		return err
	}
	return os.Rename(partial, to)
}
