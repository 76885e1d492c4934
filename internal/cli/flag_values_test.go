package cli

import (
	"maps"
	"testing"

	"github.com/spf13/cobra"
)

// A comma may be a decimal point or may separate thousands, so 1,500GiB has two meanings.
func TestASizeWithACommaIsRefused(t *testing.T) {
	quota := limitFlag{name: "bytes"}
	var size byteSize
	for _, text := range []string{"1,5GiB", "1,500GiB", "1,000"} {
		if size.Set(text) == nil {
			t.Errorf("the size %s is read as %d", text, size)
		}
		if limit, err := quota.parse(text); err == nil {
			t.Errorf("the quota %s is read as %d", text, *limit)
		}
	}
	if err := size.Set("1.5GiB"); err != nil || size != 3<<29 {
		t.Errorf("the size 1.5GiB is read as %d (%v)", size, err)
	}
	if limit, err := quota.parse("1.5GiB"); err != nil || *limit != 3<<29 {
		t.Errorf("the quota 1.5GiB is misread (%v)", err)
	}
}

// A number such as 010 is ten, and no value of a label is dropped. Either slip would make a rule delete more.
func TestFlagsMeanWhatTheySay(t *testing.T) {
	var keep *int32
	var labels *map[string]string
	parse := func(args ...string) error {
		parent := &cobra.Command{}
		cmd := &cobra.Command{}
		parent.AddCommand(cmd)
		keep = cmd.Flags().Int32("keep-last", 0, "")
		labels = cmd.Flags().StringToString("label", nil, "")
		cmd.Flags().StringSlice("write", nil, "")
		checkFlagValues(parent)
		return cmd.ParseFlags(args)
	}
	for text, want := range map[string]int32{"010": 10, "09": 9, "0": 0, "00": 0, "-010": -10, "+010": 10, "12": 12} {
		if err := parse("--keep-last=" + text); err != nil || *keep != want {
			t.Errorf("%s is read as %d (%v)", text, *keep, err)
		}
	}
	for _, args := range [][]string{{"--label=a=1", "--label=a=2"}, {"--label=a=1,a=2"}, {"--label=b=1,a=1", "--label=a=2,3"}, {"--keep-last=0x10"}} {
		if parse(args...) == nil {
			t.Errorf("%q is read as %v and %d", args, *labels, *keep)
		}
	}
	// Only the first line of a list would count, and a label that is dropped makes prune delete more.
	for _, args := range [][]string{{"--label=a=1\nb=2"}, {"--write=a\nb"}, {`--label="a=1"`, "--label=a=2"}} {
		if parse(args...) == nil {
			t.Errorf("%q is read as %v", args, *labels)
		}
	}
	// These would lose a carriage return or a line feed, and so name another label.
	for _, text := range []string{"a=1\r\n2", "a=1,b=2\r", "a=b=\n", "a=1,b=2\n", "\na=1,b=2"} {
		if parse("--label="+text) == nil {
			t.Errorf("%q is read as %q", text, *labels)
		}
	}
	for text, want := range map[string]map[string]string{
		`size=5"`: {"size": `5"`}, `a="x"`: {"a": `"x"`}, `"a=1,2"`: {"a": "1,2"}, `a=1,"b=2,3"`: {"a": "1", "b": "2,3"}, "a=YQ==": {"a": "YQ=="},
	} {
		if err := parse("--label=" + text); err != nil || !maps.Equal(*labels, want) {
			t.Errorf("%s is read as %v (%v)", text, *labels, err)
		}
	}
	if err := parse("--label=a=1", "--label=b=x,y", "--label=a=1"); err != nil || (*labels)["a"] != "1" || (*labels)["b"] != "x,y" {
		t.Errorf("the labels are %v (%v)", *labels, err)
	}
}
