package workload

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"slices"
	"strings"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/planfile/table"
)

// MaxGatewayCount is the limit of Scenario.GatewayCount.
const MaxGatewayCount = 100

const (
	maxSeconds    = 10 * 365 * 24 * 3600
	maxDelayMS    = 10_000
	maxWriteBytes = 64 << 20
	maxInteger    = 1 << 53
)

// Load reads and validates a workload directory. Only scenario.json and contacts.csv are required.
// An unknown file, column or field is an error. Hidden files and subdirectories are ignored.
func Load(directory string) (*Workload, error) {
	workload, err := LoadFS(os.DirFS(directory))
	if err != nil {
		return nil, fmt.Errorf("workload %s: %w", directory, err)
	}
	return workload, nil
}

// LoadFS is Load for the root of a file system.
func LoadFS(files fs.FS) (*Workload, error) {
	workload := &Workload{}
	sources := []sourceFile{
		{"scenario.json", false, workload.readScenario},
		{"contacts.csv", false, workload.readContacts},
		{"radio.csv", true, workload.readRadio},
		{"traffic.csv", true, workload.readTraffic},
		{"faults.csv", true, workload.readFaults},
		{"network.csv", true, workload.readNetwork},
		{"phases.csv", true, workload.readPhases},
	}
	for _, source := range sources {
		file, err := files.Open(source.name)
		if source.isOptional && errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, err
		}
		err = source.read(file)
		file.Close()
		if err != nil {
			return nil, fmt.Errorf("%s: %w", source.name, err)
		}
	}
	if err := rejectUnknownFiles(files, sources); err != nil {
		return nil, err
	}
	return workload, nil
}

type sourceFile struct {
	name       string
	isOptional bool
	read       func(io.Reader) error
}

func rejectUnknownFiles(files fs.FS, sources []sourceFile) error {
	var names []string
	for _, source := range sources {
		names = append(names, source.name)
	}
	entries, err := fs.ReadDir(files, ".")
	for _, entry := range entries {
		if name := entry.Name(); !entry.IsDir() && !strings.HasPrefix(name, ".") && !slices.Contains(names, name) {
			return fmt.Errorf("unknown file %q, expected only %s", name, strings.Join(names, ", "))
		}
	}
	return err
}

func checkRange(name string, value, minimum, maximum float64) error {
	if value < minimum || value > maximum {
		return fmt.Errorf("%s is %g, expected %g to %g", name, value, minimum, maximum)
	}
	return nil
}

func checkInterval(start, end float64) error {
	if end <= start {
		return fmt.Errorf("end_s is %g, expected more than start_s, which is %g", end, start)
	}
	return cmp.Or(checkRange("start_s", start, -maxSeconds, maxSeconds), checkRange("end_s", end, -maxSeconds, maxSeconds))
}

func listColumns(names ...string) []table.Column {
	columns := make([]table.Column, len(names))
	for index, name := range names {
		columns[index].Name = name
	}
	return columns
}

func (w *Workload) readScenario(input io.Reader) error {
	text, err := table.ReadText(input)
	if err != nil {
		return err
	}
	scenario := struct {
		Scenario
		// The limits may be written as 1e9.
		QueueLimitBytes    float64 `json:"queue_limit_bytes"`
		RecorderLimitBytes float64 `json:"recorder_limit_bytes"`
	}{Scenario: Scenario{GatewayCount: 3}}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&scenario); err != nil {
		return err
	}
	if rest := bytes.TrimSpace(text[decoder.InputOffset():]); len(rest) > 0 {
		return fmt.Errorf("unexpected text %.20q after the JSON object", rest)
	}
	w.Scenario = scenario.Scenario
	w.QueueLimitBytes, w.RecorderLimitBytes = int64(math.Ceil(scenario.QueueLimitBytes)), int64(math.Ceil(scenario.RecorderLimitBytes))
	return cmp.Or(
		checkRange("duration_s", w.Duration, 0.001, maxSeconds),
		checkRange("gateways", float64(w.GatewayCount), 1, MaxGatewayCount),
		checkRange("backhaul_delay_ms", w.BackhaulDelayMS, 0, node.MaxBackhaulDelayMS),
		checkRange("queue_limit_bytes", scenario.QueueLimitBytes, 0, maxInteger),
		checkRange("recorder_limit_bytes", scenario.RecorderLimitBytes, 0, maxInteger),
	)
}

func (w *Workload) readContacts(input io.Reader) error {
	return table.ReadStrictRows(input, listColumns("station", "spacecraft", "start_s", "end_s", "uplink_bps", "downlink_bps"), func(row *table.Row) error {
		contact := Contact{
			Station: row.GetText("station"), Spacecraft: row.GetText("spacecraft"),
			Start: row.GetFloat("start_s"), End: row.GetFloat("end_s"),
			UplinkBPS: int64(row.GetUint("uplink_bps")), DownlinkBPS: int64(row.GetUint("downlink_bps")),
		}
		w.Contacts = append(w.Contacts, contact)
		return checkInterval(contact.Start, contact.End)
	})
}

func (w *Workload) readRadio(input io.Reader) error {
	return table.ReadStrictRows(input, listColumns("station", "spacecraft", "start_s", "end_s", "delay_ms", "loss", "burst_frames"), func(row *table.Row) error {
		radio := Radio{
			Station: row.GetText("station"), Spacecraft: row.GetText("spacecraft"),
			Start: row.GetFloat("start_s"), End: row.GetFloat("end_s"),
			DelayMS: row.GetFloat("delay_ms"), Loss: row.GetFloat("loss"), BurstFrames: row.GetFloat("burst_frames"),
		}
		w.Radio = append(w.Radio, radio)
		return cmp.Or(
			checkInterval(radio.Start, radio.End), checkRange("delay_ms", radio.DelayMS, 0, maxDelayMS),
			checkRange("loss", radio.Loss, 0, 1), checkRange("burst_frames", radio.BurstFrames, 0, 1e6),
		)
	})
}

func (w *Workload) readTraffic(input io.Reader) error {
	customerByEngineer := map[string]string{}
	columns := listColumns("start_s", "customer", "engineer", "spacecraft", "kind", "bytes", "rate_bps", "priority", "lifetime_s")
	columns = append(columns, table.Column{Name: "write_bytes", IsOptional: true})
	return table.ReadStrictRows(input, columns, func(row *table.Row) error {
		traffic := Traffic{
			Start: row.GetFloat("start_s"), Customer: row.GetText("customer"), Engineer: row.GetText("engineer"),
			Spacecraft: row.GetText("spacecraft"), Kind: strings.ToLower(row.GetText("kind")),
			Bytes: int64(row.GetUint("bytes")), RateBPS: int64(row.GetUint("rate_bps")),
			Priority: strings.ToLower(row.GetText("priority")), Lifetime: row.GetFloat("lifetime_s"),
		}
		if row.HasValue("write_bytes") {
			traffic.WriteBytes = int64(row.GetUint("write_bytes"))
		}
		w.Traffic = append(w.Traffic, traffic)
		if !slices.Contains([]string{KindPush, KindCommand, KindPull, KindDatagram, KindFile}, traffic.Kind) {
			return fmt.Errorf("kind is %q, expected push, command, pull, datagram or file", traffic.Kind)
		}
		if traffic.Kind == KindFile && traffic.RateBPS > 0 {
			return fmt.Errorf("rate_bps is %d, expected 0 for a file", traffic.RateBPS)
		}
		if earlier := customerByEngineer[traffic.Engineer]; earlier != "" && earlier != traffic.Customer {
			return fmt.Errorf("engineer %q has customer %q, but %q on an earlier line", traffic.Engineer, traffic.Customer, earlier)
		}
		customerByEngineer[traffic.Engineer] = traffic.Customer
		return cmp.Or(
			new(fleet.Priority).UnmarshalText([]byte(traffic.Priority)), checkRange("start_s", traffic.Start, 0, maxSeconds),
			checkRange("lifetime_s", traffic.Lifetime, 0, fleet.MaxLifetime.Seconds()), checkRange("write_bytes", float64(traffic.WriteBytes), 0, maxWriteBytes),
		)
	})
}

func (w *Workload) readFaults(input io.Reader) error {
	return table.ReadStrictRows(input, listColumns("at_s", "action", "target", "duration_s", "value"), func(row *table.Row) error {
		fault := Fault{
			At: row.GetFloat("at_s"), Action: strings.ToLower(row.GetText("action")), Target: row.GetText("target"),
			Duration: row.GetFloat("duration_s"),
		}
		if row.GetOptionalText("value") != "" {
			fault.Value = row.GetFloat("value")
		}
		w.Faults = append(w.Faults, fault)
		return cmp.Or(
			checkRange("at_s", fault.At, 0, maxSeconds), checkRange("duration_s", fault.Duration, 0, maxSeconds),
			checkRange("value", fault.Value, -maxInteger, maxInteger),
		)
	})
}

func (w *Workload) readPhases(input io.Reader) error {
	return table.ReadStrictRows(input, listColumns("name", "start_s", "end_s"), func(row *table.Row) error {
		phase, earliest := Phase{Name: row.GetText("name"), Start: row.GetFloat("start_s"), End: row.GetFloat("end_s")}, 0.0
		if len(w.Phases) > 0 {
			earliest = w.Phases[len(w.Phases)-1].End
		}
		w.Phases = append(w.Phases, phase)
		return cmp.Or(checkInterval(phase.Start, phase.End), checkRange("start_s", phase.Start, earliest, w.Duration), checkRange("end_s", phase.End, 0, w.Duration))
	})
}
