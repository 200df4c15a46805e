package planfile

import (
	"bytes"
	"encoding/json"
	"io"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
)

const (
	csvHeader = "station,spacecraft,start,end,uplink_bps,downlink_bps\n"
	cleanCSV  = csvHeader +
		"gs-01,sat-001,2027-01-08T12:00:00Z,2027-01-08T12:03:00Z,2000000,50000000\n" +
		"gs-01,sat-001,2027-01-08T12:03:00Z,2027-01-08T12:07:00Z,0,50000000\n"
	cleanJSON = `[
{"station":"gs-01","spacecraft":"sat-001","start":"2027-01-08T12:00:00Z","end":"2027-01-08T12:03:00Z","uplink_bps":2000000,"downlink_bps":50000000},
{"station":"gs-01","spacecraft":"sat-001","start":"2027-01-08T12:03:00Z","end":"2027-01-08T12:07:00Z","uplink_bps":0,"downlink_bps":50000000}]`
)

func readPlan(input io.Reader) (File, error) {
	file, _, err := ImportPlan(input, Options{})
	return file, err
}

func rewriteCSV(replacements ...string) string {
	return strings.NewReplacer(replacements...).Replace(cleanCSV)
}

func TestVariantsGiveTheSamePlan(t *testing.T) {
	expected, err := readPlan(strings.NewReader(cleanCSV))
	if err != nil || len(expected.Contacts) != 1 || len(expected.Contacts[0].Rates) != 2 || expected.Contacts[0].End.String() != "2027-01-08T12:07:00.000Z" {
		t.Fatalf("plan = %+v, error %v, expected one contact with two periods", expected, err)
	}
	for name, text := range map[string]string{
		"JSON array":     "\ufeff" + cleanJSON,
		"JSON numbers":   strings.NewReplacer("2000000", "2e6", "50000000", `"50000000.0"`).Replace(cleanJSON),
		"JSON object":    `{"Contacts":` + cleanJSON + "}",
		"BOM and CRLF":   "\ufeff" + rewriteCSV("\n", "\r\n"),
		"CR":             rewriteCSV("\n", "\r"),
		"UTF-16":         "\xff\xfe" + strings.Join(strings.Split(cleanCSV, ""), "\x00") + "\x00",
		"semicolons":     "sep=;\n" + rewriteCSV(",", ";", "2000000", "2.000.000,00"),
		"tabs":           rewriteCSV(",", "\t"),
		"title":          "Week 2, \"final\" plan\n\n" + cleanCSV + ",,,\n# end\n" + csvHeader,
		"padding":        rewriteCSV(",", " , ", "\n", ",,\n"),
		"header case":    rewriteCSV("station", "Ground Station", "uplink_bps", "UPLINK (bps)"),
		"numbers":        rewriteCSV("2000000", "2.00E+06", "50000000", `"50,000,000"`),
		"dates":          rewriteCSV("2027-01-08T", "2027/1/8 ", ":00Z", ""),
		"zone offset":    rewriteCSV("T12", " 13", "Z", "+01:00"),
		"unknown column": rewriteCSV("station,", "note,station,", "gs-01,", "x,gs-01,"),
	} {
		actual, err := readPlan(strings.NewReader(text))
		if difference := cmp.Diff(expected, actual); err != nil || difference != "" {
			t.Errorf("%s: error %v, difference %s", name, err, difference)
		}
	}
}

func TestErrorsNameLineAndCause(t *testing.T) {
	for expected, text := range map[string]string{
		"no header line found":                            "",
		"line 1: the header lacks the columns uplink_bps": rewriteCSV("uplink_bps", "uplink_mbps"),
		"line 1: columns 3 and 4":                         rewriteCSV("start,", "start,AOS,"),
		`line 2: start is "01/08/2027`:                    rewriteCSV("2027-01-08T", "01/08/2027 "),
		`line 2: uplink_bps is "9.600"`:                   rewriteCSV("2000000", "9.600"),
		`line 2: uplink_bps is "-1"`:                      rewriteCSV("2000000", "-1"),
		"line 2: 8 fields, but the header has 6":          rewriteCSV("2000000", "2,000,000"),
		"line 2: downlink_bps is empty":                   rewriteCSV(",50000000", ""),
		"line 5: end 2027-01-08T12:01:00.000Z is not":     "title\n\n" + rewriteCSV("12:07", "12:01"),
		"line 3: the contact of gs-01 and sat-001":        rewriteCSV("12:03:00Z,2000000", "12:04:00Z,2000000"),
		"line 4: extraneous or missing":                   cleanCSV + `"gs`,
		"line 3: the record lacks the fields uplink_bps":  strings.Replace(cleanJSON, `"uplink_bps":0,`, "", 1),
		"line 3: invalid JSON":                            strings.TrimSuffix(cleanJSON, "]"),
		`with the array "contacts"`:                       "{}",
		"NUL bytes":                                       "PK\x03\x04\x00",
	} {
		if _, err := readPlan(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected %q", err, expected)
		}
	}
}

func FuzzReadPlan(f *testing.F) {
	f.Add(cleanCSV)
	f.Add(cleanJSON)
	f.Fuzz(func(t *testing.T, text string) {
		expected, err := readPlan(strings.NewReader(text))
		if err != nil {
			return
		}
		var csvOutput, jsonOutput bytes.Buffer
		if WriteCSV(&csvOutput, expected.Contacts) != nil || json.NewEncoder(&jsonOutput).Encode(ListRows(expected.Contacts)) != nil {
			t.Fatal("cannot write a plan that was read")
		}
		for _, output := range []*bytes.Buffer{&csvOutput, &jsonOutput} {
			actual, err := readPlan(output)
			if difference := cmp.Diff(expected.Contacts, actual.Contacts); err != nil || difference != "" {
				t.Errorf("round trip: error %v, difference %s", err, difference)
			}
		}
	})
}
