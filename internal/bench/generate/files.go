package generate

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/kovarra-orbital/passvpn/internal/sim/workload"
)

// WriteWorkload writes the files of w into outputDirectory, which it creates if needed.
func WriteWorkload(w *workload.Workload, outputDirectory string) error {
	scenario, err := json.MarshalIndent(w.Scenario, "", "  ")
	if err != nil {
		return fmt.Errorf("encode scenario.json: %w", err)
	}
	if err := os.MkdirAll(outputDirectory, 0o755); err != nil {
		return err
	}
	for name, records := range formatTables(w) {
		var content bytes.Buffer
		if err := csv.NewWriter(&content).WriteAll(records); err != nil {
			return fmt.Errorf("encode %s: %w", name, err)
		}
		if err := os.WriteFile(filepath.Join(outputDirectory, name), content.Bytes(), 0o644); err != nil {
			return err
		}
	}
	return os.WriteFile(filepath.Join(outputDirectory, "scenario.json"), append(scenario, '\n'), 0o644)
}

// formatTables returns the records of each CSV file by its name.
func formatTables(w *workload.Workload) map[string][][]string {
	return map[string][][]string{
		"contacts.csv": formatTable("station,spacecraft,start_s,end_s,uplink_bps,downlink_bps", w.Contacts, func(c workload.Contact) []any {
			return []any{c.Station, c.Spacecraft, c.Start, c.End, c.UplinkBPS, c.DownlinkBPS}
		}),
		"radio.csv": formatTable("station,spacecraft,start_s,end_s,delay_ms,loss,burst_frames", w.Radio, func(r workload.Radio) []any {
			return []any{r.Station, r.Spacecraft, r.Start, r.End, r.DelayMS, r.Loss, r.BurstFrames}
		}),
		"traffic.csv": formatTable("start_s,customer,engineer,spacecraft,kind,bytes,rate_bps,priority,lifetime_s,write_bytes", w.Traffic, func(t workload.Traffic) []any {
			return []any{t.Start, t.Customer, t.Engineer, t.Spacecraft, t.Kind, t.Bytes, t.RateBPS, t.Priority, t.Lifetime, t.WriteBytes}
		}),
		"network.csv": formatTable("a,b,start_s,end_s,delay_ms,loss,rate_bps,burst_packets", w.Network, func(p workload.Path) []any {
			return []any{p.A, p.B, p.Start, p.End, p.DelayMS, p.Loss, p.RateBPS, p.BurstPackets}
		}),
		"phases.csv": formatTable("name,start_s,end_s", w.Phases, func(p workload.Phase) []any { return []any{p.Name, p.Start, p.End} }),
		"faults.csv": formatTable("at_s,action,target,duration_s,value", w.Faults, func(f workload.Fault) []any {
			return []any{f.At, f.Action, f.Target, f.Duration, f.Value}
		}),
	}
}

func formatTable[Row any](header string, rows []Row, listFields func(Row) []any) [][]string {
	records := [][]string{strings.Split(header, ",")}
	for _, row := range rows {
		var record []string
		for _, field := range listFields(row) {
			if number, isFloat := field.(float64); isFloat {
				field = strconv.FormatFloat(number, 'f', -1, 64)
			}
			record = append(record, fmt.Sprint(field))
		}
		records = append(records, record)
	}
	return records
}
