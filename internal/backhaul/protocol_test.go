package backhaul

import (
	"bytes"
	"reflect"
	"testing"
)

func FuzzDownlinkSurvivesARoundTrip(f *testing.F) {
	f.Add(bytes.Join(Downlink{Contact: "contact", Deadline: 7, IsHandshake: true, Items: [][]byte{{1, 2}, {}}}.Encode(), nil))
	f.Fuzz(func(t *testing.T, message []byte) {
		expected, err := DecodeDownlink(message)
		if err != nil {
			return
		}
		if actual, err := DecodeDownlink(bytes.Join(expected.Encode(), nil)); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("decoded %+v with error %v, expected %+v", actual, err, expected)
		}
	})
}
