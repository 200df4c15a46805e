package display

import (
	"encoding/json"
	"strconv"
	"strings"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
)

func FuzzOutputCannotDriveATerminal(f *testing.F) {
	for _, seed := range []string{"", "a\tb\n\n", "\x1b]0;title\a\r\nsat-002: completed", "\xff\x9b\u009b2J\x7f\u202e\U000e0001é"} {
		f.Add([]byte(seed))
	}
	isControl := func(character rune) bool {
		return character != '\n' && character != '\t' && !strconv.IsGraphic(character)
	}
	f.Fuzz(func(t *testing.T, output []byte) {
		text := FormatRunResult(api.RunResult{JobTarget: api.JobTarget{Target: "sat-001", Message: string(output)}, RawStdout: output})
		for line := range strings.Lines(text) {
			if !strings.HasPrefix(line, "sat-001") || strings.ContainsFunc(line, isControl) {
				t.Errorf("the text has the line %q", line)
			}
		}
		var decoded string
		encoded, _ := json.Marshal(string(output))
		if encoded = EscapeJSON(encoded); json.Unmarshal(encoded, &decoded) != nil || decoded != string([]rune(string(output))) || strings.ContainsFunc(string(encoded), isControl) {
			t.Errorf("the JSON of %q is %q", output, encoded)
		}
	})
}
