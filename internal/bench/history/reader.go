package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
)

// Reader reads a history one record at a time.
type Reader struct {
	// Header is the content of the first record.
	Header Header

	scanner    *bufio.Scanner
	lineNumber int
}

// NewReader reads the header of the history in input and checks its version.
func NewReader(input io.Reader) (*Reader, error) {
	reader := &Reader{scanner: bufio.NewScanner(input)}
	reader.scanner.Buffer(make([]byte, 64<<10), 1<<20)
	record, err := reader.Read()
	switch {
	case errors.Is(err, io.EOF):
		return nil, errors.New("history is empty")
	case err != nil:
		return nil, err
	case record.Type != TypeHeader:
		return nil, fmt.Errorf("history starts with a %s record, expected a header", record.Type)
	case record.Header.Version != Version:
		return nil, fmt.Errorf("history has version %d, expected %d", record.Header.Version, Version)
	}
	reader.Header = *record.Header
	return reader, nil
}

// Read returns the next record, or io.EOF. The pointer field that belongs to the record's type is never nil.
func (r *Reader) Read() (Record, error) {
	r.lineNumber++
	if !r.scanner.Scan() {
		if err := r.scanner.Err(); err != nil {
			return Record{}, fmt.Errorf("history line %d: %w", r.lineNumber, err)
		}
		return Record{}, io.EOF
	}
	if record, isParsed := parseSample(r.scanner.Bytes()); isParsed {
		return record, nil
	}
	var record Record
	err := json.Unmarshal(r.scanner.Bytes(), &record)
	if err == nil {
		err = record.validateFields()
	}
	if err != nil {
		return Record{}, fmt.Errorf("history line %d: %w", r.lineNumber, err)
	}
	return record, nil
}

func (r *Record) validateFields() error {
	hasBody := true
	switch r.Type {
	case TypeHeader:
		hasBody = r.Header != nil
	case TypeContact:
		hasBody = r.Contact != nil
	case TypeRadio:
		hasBody = r.Radio != nil
	case TypePath:
		hasBody = r.Path != nil
	case TypePhase:
		hasBody = r.Phase != nil
	case TypePackets:
		hasBody = r.Packets != nil
	case TypeTraffic:
		hasBody = r.Traffic != nil && r.Row > 0
	case TypeFault:
		hasBody = r.Fault != nil
	case TypeSite:
		hasBody = r.Site != nil
	case TypeUsage:
		hasBody = r.Usage != nil
	case TypeEvent, TypeStream:
		hasBody = r.Notice != nil
	case TypeLock, TypeUnlock, TypeUplinkIdle, TypeLateFrame, TypeRejectedFrame:
		hasBody = r.Link != nil
	case TypeSaturation, TypeInvalid, TypeDrain, TypeEnd, TypeCPULoad, TypeLeader,
		TypeStart, TypeConnected, TypeRefused, TypeFirstByte, TypeAcknowledged, TypeZeroWindow,
		TypeWindowOpen, TypeReceived, TypeClientFIN, TypeClientReset, TypeICMP, TypeStored, TypeObject,
		TypeSYN, TypeAttached, TypeAccepted, TypeDelivered, TypePayloadFIN, TypePayloadReset, TypeDatagram, TypeMismatch:
	default:
		return fmt.Errorf("unknown record type %q", r.Type)
	}
	if !hasBody {
		return fmt.Errorf("%s record lacks a required field", r.Type)
	}
	if r.Row < 0 || r.Bytes < 0 {
		return fmt.Errorf("%s record has a negative row (%d) or byte count (%d)", r.Type, r.Row, r.Bytes)
	}
	return nil
}
