package table

import (
	"bytes"
	"fmt"
	"regexp"
)

// leadingErrorCell matches a row that would otherwise be skipped as a comment.
var leadingErrorCell = regexp.MustCompile(`^#(?:N/A\b|[A-Z/0]+[!?])`)

// checkSkippedLines returns an error if a title line or a comment of text could be a data row.
func (r *Reader) checkSkippedLines(text []byte, layout *header) error {
	lineNumber := 0
	for line := range bytes.Lines(text) {
		lineNumber++
		switch isComment := line[0] == '#'; {
		case !isComment && lineNumber < layout.line && r.isDataRow(line, layout):
			return fmt.Errorf("line %d: a row is above the header, which is at line %d; move the header to the top", lineNumber, layout.line)
		case isComment && lineNumber > layout.line && leadingErrorCell.Match(line):
			return fmt.Errorf("line %d: the first cell is the spreadsheet error %s", lineNumber, leadingErrorCell.Find(line))
		case isComment && !bytes.HasPrefix(line, []byte("# ")) && !r.isFirstColumnRequired(layout) && r.isDataRow(line, layout):
			return fmt.Errorf(`line %d: the row begins with #, which could be a comment or part of %.40q; remove the #, or write "# " for a comment`, lineNumber, layout.cells[0])
		}
	}
	return nil
}

// isFirstColumnRequired reports whether the first cell is a name, time or number, none of which begins with #.
func (r *Reader) isFirstColumnRequired(layout *header) bool {
	for _, column := range r.schema.Columns {
		if index, isPresent := layout.indexes[column.Name]; isPresent && index == 0 {
			return !column.IsOptional
		}
	}
	return false
}

var leadingNumber = regexp.MustCompile(`^[-+]?\d`)

// isDataRow reports whether line has a value for each required column, of which one is a number or a date.
func (r *Reader) isDataRow(line []byte, layout *header) (hasNumber bool) {
	cells, err := readCells(newReader(line, layout.separator))
	row := Row{layout: layout, cells: cells}
	for _, column := range r.schema.Columns {
		if !column.IsOptional {
			hasNumber = leadingNumber.MatchString(row.GetText(column.Name)) || hasNumber
		}
	}
	return hasNumber && err == nil && row.err == nil
}
