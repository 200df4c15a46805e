package planfile

import (
	"strings"
	"testing"
)

const sampleRow = "gs-02,sat-001,2027-01-08T14:00:00Z,2027-01-08T14:07:00Z,2000000,50000000"

func TestAmbiguousRowsAreRefused(t *testing.T) {
	statusHeader := "id,status," + csvHeader
	for _, test := range []struct{ text, expected string }{
		{sampleRow + "\n" + cleanCSV, "line 1: a row is above the header, which is at line 2"},
		{"id," + csvHeader + "#4411," + sampleRow, "line 2: the row begins with #"},
		{"#4411," + sampleRow + "\nid," + csvHeader, "line 1: the row begins with #"},
		{statusHeader + "b-7,CONFIRMED," + sampleRow + "\nb-7,CANCELLED," + sampleRow, "line 3: the contact is not booked, but line 2 books it"},
		{statusHeader + ",CANCELLED," + sampleRow + "\n,CONFIRMED," + sampleRow, "line 2: the contact is not booked, but line 3 books it"},
		{"UTC offset," + csvHeader + "-420," + sampleRow, `timezone is "-420"`},
		{"UTC offset," + csvHeader + "+120," + sampleRow, `timezone is "+120"`},
	} {
		if _, err := readPlan(strings.NewReader(test.text)); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%q: error %v, expected %q", test.text, err, test.expected)
		}
	}
}

func TestTitlesCommentsAndRebookingsAreAccepted(t *testing.T) {
	for _, text := range []string{
		"name,name,UTC,UTC,bit/s,bit/s\nWeek 2,2027\n" + csvHeader + sampleRow,
		csvHeader + "#" + sampleRow + "\n" + sampleRow,
		"id," + csvHeader + "# 4411," + sampleRow + "\n4412," + sampleRow,
		"status," + csvHeader + "CANCELLED," + strings.Replace(sampleRow, "14:07", "14:06", 1) + "\nCONFIRMED," + sampleRow,
		"UTC offset," + csvHeader + "-0420," + sampleRow,
		"UTC offset," + csvHeader + "+1:30," + sampleRow,
	} {
		if file, err := readPlan(strings.NewReader(text)); err != nil || len(file.Contacts) != 1 {
			t.Errorf("%q: error %v and %d contacts, expected 1", text, err, len(file.Contacts))
		}
	}
}

func TestObserverWithoutEventsGetsNoOtherObserversWindows(t *testing.T) {
	report := gmatReport + "Number of events : 1\nObserver: Other\nThere are no contact events in the time interval.\nNumber of events : 0\n"
	file, _, err := ImportPlan(strings.NewReader(report), Options{Format: "gmat", Stations: []string{"Other"}})
	if err != nil || len(file.Contacts) != 0 {
		t.Errorf("contacts %v, error %v, expected neither", file.Contacts, err)
	}
}

func TestDerivedHorizonIsNotStated(t *testing.T) {
	for horizon, isStated := range map[string]bool{"2027-01-08T13:00:00Z": false, "2027-01-09T00:00:00Z": true} {
		file, err := readPlan(strings.NewReader(`{"horizon":"` + horizon + `","derived_horizon":"2027-01-08T13:00:00Z","contacts":` + cleanJSON + "}"))
		if err != nil || (file.Horizon != 0) != isStated {
			t.Errorf("horizon %s was read as %s, error %v", horizon, file.Horizon, err)
		}
	}
}
