package history

import (
	"bytes"
	"strconv"
)

// Nearly all records of a large run are samples of TypeAcknowledged. These functions write and read
// them as package json does, but without reflection. They decline any other record or spelling.

const (
	samplePrefix, rowPrefix, bytesPrefix = `{"type":"acknowledged","t":`, `,"row":`, `,"bytes":`
	maxSampleBytes                       = 128
	// Between these times, package json writes no exponent.
	minSampleTime, maxSampleTime = 1e-6, 1e21
)

func isSample(record *Record) bool {
	return *record == Record{Type: TypeAcknowledged, Time: record.Time, Row: record.Row, Bytes: record.Bytes} &&
		record.Time >= minSampleTime && record.Time < maxSampleTime && record.Row > 0 && record.Bytes > 0
}

func appendSample(line []byte, record *Record) (_ []byte, isWritten bool) {
	if !isSample(record) {
		return line, false
	}
	line = strconv.AppendFloat(append(line, samplePrefix...), record.Time, 'f', -1, 64)
	line = strconv.AppendInt(append(line, rowPrefix...), int64(record.Row), 10)
	return append(strconv.AppendInt(append(line, bytesPrefix...), record.Bytes, 10), '}'), true
}

func parseSample(line []byte) (record Record, isParsed bool) {
	rest, hasPrefix := bytes.CutPrefix(line, []byte(samplePrefix))
	if !hasPrefix {
		return record, false
	}
	time, rest, _ := bytes.Cut(rest, []byte(rowPrefix))
	row, rest, _ := bytes.Cut(rest, []byte(bytesPrefix))
	// A field that is not a number leaves a record whose encoding differs from line.
	record.Type = TypeAcknowledged
	record.Time, _ = strconv.ParseFloat(string(time), 64)
	record.Row, _ = strconv.Atoi(string(row))
	record.Bytes, _ = strconv.ParseInt(string(bytes.TrimSuffix(rest, []byte("}"))), 10, 64)
	encoded, isWritten := appendSample(make([]byte, 0, maxSampleBytes), &record)
	return record, isWritten && bytes.Equal(encoded, line)
}
