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

	"passvpn/internal/bench/history"
)

// WriteFiles writes the workload into outputDirectory, which it creates if needed.
func (w *Workload) WriteFiles(outputDirectory string) error {
	scenario, err := json.MarshalIndent(map[string]any{
		"duration_s":        w.Scenario.Duration,
		"gateways":          w.Scenario.GatewayCount,
		"backhaul_delay_ms": w.Scenario.BackhaulDelayMS,
		"queue_limit_bytes": w.Scenario.QueueLimitBytes,
	}, "", "  ")
	if err != nil {
		return fmt.Errorf("encode scenario.json: %w", err)
	}
	if err := os.MkdirAll(outputDirectory, 0o755); err != nil {
		return err
	}
	for name, records := range w.formatTables() {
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
func (w *Workload) formatTables() map[string][][]string {
	return map[string][][]string{
		"contacts.csv": formatTable("station,spacecraft,start_s,end_s,uplink_bps,downlink_bps", w.Contacts, func(c history.Contact) []any {
			return []any{c.Station, c.Spacecraft, c.Start, c.End, c.UplinkBPS, c.DownlinkBPS}
		}),
		"radio.csv": formatTable("station,spacecraft,start_s,end_s,delay_ms,loss,burst_frames", w.Radio, func(r history.Radio) []any {
			return []any{r.Station, r.Spacecraft, r.Start, r.End, r.DelayMS, r.Loss, r.BurstFrames}
		}),
		"traffic.csv": formatTable("start_s,customer,engineer,spacecraft,kind,bytes,rate_bps,priority,lifetime_s", w.Traffic, func(t history.Traffic) []any {
			return []any{t.Start, t.Customer, t.Engineer, t.Spacecraft, t.Kind, t.Bytes, t.RateBPS, t.Priority, t.Lifetime}
		}),
		"faults.csv": formatTable("at_s,action,target,duration_s,value", w.Faults, func(f history.Fault) []any {
			return []any{f.Start, f.Action, f.Target, roundTime(f.End - f.Start), f.Value}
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
