package history

import (
	"encoding/json"
	"testing"
)

func FuzzSampleAgreesWithPackageJSON(f *testing.F) {
	const valid = `{"type":"acknowledged","t":12.504,"row":17,"bytes":65536}`
	for _, line := range []string{valid, valid + " ", `{"type":"acknowledged","t":NaN,"row":1,"bytes":1}`, `{"type":"acknowledged","t":1,"row":+1,"bytes":1}`} {
		f.Add([]byte(line))
	}
	f.Fuzz(func(t *testing.T, line []byte) {
		parsed, isParsed := parseSample(line)
		var expected Record
		err := json.Unmarshal(line, &expected)
		if encoded, _ := json.Marshal(expected); isParsed && (err != nil || parsed != expected || string(encoded) != string(line)) || !isParsed && string(line) == valid {
			t.Errorf("%s gives %+v (parsed: %t), expected %+v (%v)", line, parsed, isParsed, expected, err)
		}
	})
}
