package planfile

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/kovarra-orbital/passvpn/internal/planfile/table"
)

var stkColumns = []table.Column{
	{Name: "Start Time (UTCG)", Aliases: []string{"Start Time (UTC)"}},
	{Name: "Stop Time (UTCG)", Aliases: []string{"Stop Time (UTC)"}},
}

var stkStatisticsPattern = regexp.MustCompile(`(?im)^[ \t"]*((global |section )?statistics|(min|max|mean|total) duration|no access found).*$`)

// parseSTK reads the access report of one station and one spacecraft.
func (im *importer) parseSTK(text []byte) error {
	var lines []int
	var rows []Row
	linesByAccess := map[string]int{}
	schema := table.Schema{Columns: append([]table.Column{{Name: "Access", IsOptional: true}}, stkColumns...), UnusedFields: []string{"Duration (sec)"}}
	err := im.newReader(schema).ReadCSV(stkStatisticsPattern.ReplaceAll(text, nil), func(row *table.Row) error {
		access := row.GetOptionalText("Access")
		if line := linesByAccess[access]; line != 0 && access != "" {
			return fmt.Errorf("access %.20s is also at line %d: expected a report of one station and one spacecraft", access, line)
		}
		linesByAccess[access], lines = row.Line, append(lines, row.Line)
		rows = append(rows, Row{Start: roundTime(row.GetTime(stkColumns[0].Name)), End: roundTime(row.GetTime(stkColumns[1].Name))})
		return nil
	})
	if err != nil {
		return err
	}
	return im.addWindows(lines, rows, nil)
}

// gmatParser reads a ContactLocator report.
type gmatParser struct {
	target, observer string
	lines            []int
	rows, sections   []Row
	// countedRowCount is the number of rows that an event count has confirmed.
	countedRowCount int
	isComplete      bool
}

func (im *importer) parseGMAT(text []byte) error {
	var p gmatParser
	lineNumber := 0
	for line := range strings.Lines(string(text)) {
		lineNumber++
		if err := p.parseLine(lineNumber, strings.Fields(line)); err != nil {
			return fmt.Errorf("line %d: %w", lineNumber, err)
		}
	}
	if !p.isComplete {
		return fmt.Errorf(`line %d: the report is truncated: expected "Number of events"`, lineNumber)
	}
	return im.addWindows(p.lines, p.rows, p.sections)
}

func (p *gmatParser) parseLine(lineNumber int, fields []string) error {
	line := strings.Join(fields, " ")
	key, value, _ := strings.Cut(line, ":")
	switch key, value = strings.ToLower(strings.TrimSpace(key)), strings.TrimSpace(value); {
	case line == "" || line[0] == '#' || strings.HasPrefix(key, "start time (utc)"):
	case key == "target":
		p.target, p.observer, p.isComplete = value, "", false
	case p.target == "":
		return errors.New(`expected "Target: NAME", with which a GMAT contact report begins`)
	case key == "observer":
		p.observer, p.isComplete = value, false
		p.sections = append(p.sections, Row{Station: p.observer, Spacecraft: p.target})
	case strings.HasPrefix(key, "no contact") || strings.HasPrefix(key, "there are no contact"):
		p.isComplete = len(p.rows) == p.countedRowCount
	case key == "number of events":
		if rowCount := len(p.rows) - p.countedRowCount; value != strconv.Itoa(rowCount) {
			return fmt.Errorf("the number of events is %.20q, but the table has %d rows", value, rowCount)
		}
		p.countedRowCount, p.isComplete = len(p.rows), true
	case len(fields) != 9:
		return fmt.Errorf("found %.80q, expected a UTC start time, a stop time and a duration", line)
	default:
		start, startErr := table.ParseTime(strings.Join(fields[:4], " "))
		end, endErr := table.ParseTime(strings.Join(fields[4:8], " "))
		p.lines, p.isComplete = append(p.lines, lineNumber), false
		p.rows = append(p.rows, Row{Station: p.observer, Spacecraft: p.target, Start: roundTime(start), End: roundTime(end)})
		return cmp.Or(startErr, endErr)
	}
	return nil
}
