// Package check judges a benchmark history: it finds broken promises and
// computes the figures of report.json, as docs/internals/benchmark.md defines them.
//
// It is written from docs/guarantees.md and docs/internals/custody.md, and imports none
// of the code that it judges, so that one mistake cannot appear on both sides.
// Events are claims to be compared with what clients, payloads and the radio
// saw. The report depends only on the history, and costs O(n log n) in its
// records. The functions share no state, and are safe for concurrent use.
package check

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/kovarra-orbital/passvpn/internal/bench/history"
)

// WriteReport checks the history in outputDirectory, and writes its report beside it.
func WriteReport(outputDirectory string) (*Report, error) {
	file, err := os.Open(filepath.Join(outputDirectory, history.FileName))
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	report, err := BuildReport(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", file.Name(), err)
	}
	encoded, err := json.MarshalIndent(report, "", "  ")
	if err != nil {
		return nil, fmt.Errorf("encode report: %w", err)
	}
	return report, os.WriteFile(filepath.Join(outputDirectory, history.ReportFileName), append(encoded, '\n'), 0o644)
}

// BuildReport checks the history in input. It returns an error only if the history cannot be read.
func BuildReport(input io.Reader) (*Report, error) {
	r, err := loadRun(input)
	if err != nil {
		return nil, err
	}
	r.checkValidity()
	r.checkProblemRecords()
	r.checkForwarding()
	for _, row := range r.rows {
		r.checkRow(row)
	}
	r.checkEventCounts()
	r.checkOverloadEvents()
	r.checkDatagramLoss()
	for _, file := range r.files {
		r.checkFile(file)
	}
	for _, craft := range r.spacecraft {
		craft.buildBacklog()
		r.checkQueueLimit(craft)
		r.checkSYNOrder(craft)
		for _, pass := range craft.passes.clipToWindow(interval{0, r.Duration}) {
			r.checkUplinkPassUsed(craft, pass)
			r.checkDownlinkPassUsed(craft, craft.rows, pass)
			r.checkDownlinkPassUsed(craft, craft.files, pass)
		}
	}

	r.scorePasses()
	r.measureRadioYield()
	r.measureFiles()
	r.measureBackhauls()
	r.measureCommands()
	r.measureAnswers()
	r.measureHandovers()
	r.measureFailovers()
	r.measureUplinkIdle()
	r.countBrokenConnections()
	r.measureDatagrams()
	r.countTotals()
	r.measureGateways()
	return r.report, nil
}

func (r *run) checkRow(row *row) {
	if row.startedAt == never {
		return
	}
	r.checkRefusals(row)
	if row.isDatagram() {
		r.checkDatagram(row)
		return
	}
	r.checkStream(row)
	r.checkReply(row)
	r.checkOutcome(row)
	r.checkDeadlines(row)
}
