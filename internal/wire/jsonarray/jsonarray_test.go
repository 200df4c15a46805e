package jsonarray

import (
	"bytes"
	"encoding/json"
	"io"
	"strings"
	"testing"
)

var testPath = []string{"outer", "list"}

// FuzzSplitDocument requires the elements that encoding/json finds, at their offsets, and that WriteDocument reverses the split.
func FuzzSplitDocument(f *testing.F) {
	for _, seed := range []string{
		`{"a": [0], "outer": {"b": {"list": 1}, "list" : [ 1 ,{"c": "]"},` + "\n" + ` null ], "d": 2}, "e": 3}`,
		`{"outer": {"LIST": []}}`, `{"outer": {"list": null}}`, `{"outer": {"list": [1`, `{"outer": {"list": [1], "list": [2]}}`, `{"outer": 1}`, `{}`, ``,
	} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, document string) {
		var elements []string
		remainder, array, err := SplitDocument(strings.NewReader(document), testPath, func(element []byte, offset int64) error {
			if elements = append(elements, string(element)); !strings.HasPrefix(document[offset:], string(element)) {
				t.Errorf("%s is not at offset %d", element, offset)
			}
			return nil
		})
		var expected, rest struct {
			Outer struct{ List []json.RawMessage }
		}
		expectedErr := json.Unmarshal([]byte(document), &expected)
		if err != nil || json.Unmarshal(remainder, &rest) != nil {
			if expectedErr == nil && (err == nil || !strings.Contains(err.Error(), "is repeated")) {
				t.Fatalf("a valid document gives the error %v and the remainder %s", err, remainder)
			}
			return
		}
		if expectedErr != nil || len(elements) != len(expected.Outer.List) || rest.Outer.List != nil {
			t.Fatalf("the elements are %q with the remainder %s, expected %q and the error %v", elements, remainder, expected.Outer.List, expectedErr)
		}
		if array == nil {
			return
		}
		var output bytes.Buffer
		err = WriteDocument(&output, []byte(document), testPath, func() error {
			_, err := io.Copy(&output, array)
			return err
		})
		if err != nil || output.String() != document {
			t.Errorf("WriteDocument wrote %s with the error %v", &output, err)
		}
	})
}
