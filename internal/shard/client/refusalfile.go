package client

import (
	"errors"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// An overloaded gateway has tens of thousands of uncommitted events, and each batch of refused SYNs waits for a write.
// So a write appends only what has changed, and the file is replaced once most of it is outdated.

// maxOutdatedFactor limits the records of the file to this many for each uncommitted event.
const maxOutdatedFactor = 4

// refusalFile is a list of events followed by refusalUpdates, each encoded by wire.EncodeCheckedFile.
type refusalFile struct {
	vfs.AtomicFile
	// sizeBytes is 0 unless the latest write of this process has succeeded. recordCount counts the file's events and IDs.
	sizeBytes   int64
	recordCount int
}

// refusalUpdate adds Events, or replaces those with their IDs. Then it removes the Committed ones.
type refusalUpdate struct {
	Events    []custody.LocalEvent `cbor:",omitempty"`
	Committed []custody.EventID    `cbor:",omitempty"`
}

// prepareWrite returns a function for any goroutine, which must return before the next call. After update there are eventCount events, which listEvents copies.
func (f *refusalFile) prepareWrite(update refusalUpdate, eventCount int, listEvents func() []custody.LocalEvent) (write func() error) {
	offset := f.sizeBytes
	f.sizeBytes, f.recordCount = 0, f.recordCount+len(update.Events)+len(update.Committed)
	finishWrite := func(data []byte, err error) error {
		if err == nil {
			f.sizeBytes = offset + int64(len(data))
		}
		return err
	}
	if offset > 0 && f.recordCount <= maxOutdatedFactor*eventCount {
		return func() error {
			data := wire.EncodeCheckedFile(&update)
			return finishWrite(data, f.appendBytes(offset, data))
		}
	}
	events := listEvents()
	offset, f.recordCount = 0, eventCount
	return func() error {
		data := wire.EncodeCheckedFile(events)
		return finishWrite(data, f.Save(data))
	}
}

func (f *refusalFile) appendBytes(offset int64, data []byte) error {
	writer, err := f.FS.OpenWriter(f.Name, offset)
	if err != nil {
		return err
	}
	if _, err = writer.Write(data); err == nil {
		err = writer.Sync()
	}
	return errors.Join(err, writer.Close())
}

// ReadRefusals returns the events in a Config.RefusalFile. It ignores the updates from the first damaged one, which a crash may have interrupted.
func ReadRefusals(file vfs.AtomicFile) (events []custody.LocalEvent, err error) {
	data, err := file.Load()
	if err != nil {
		return nil, err
	}
	record, rest := wire.CutCheckedFile(data)
	if err := wire.DecodeCheckedFile(record, &events); err != nil {
		return nil, err
	}
	indexes, isCommitted := map[custody.EventID]int{}, map[custody.EventID]bool{}
	for index := range events {
		indexes[events[index].GetID()] = index
	}
	for len(rest) > 0 {
		var update refusalUpdate
		record, rest = wire.CutCheckedFile(rest)
		if err := wire.DecodeCheckedFile(record, &update); errors.Is(err, wire.ErrUnknownFormat) {
			return nil, err
		} else if err != nil {
			break
		}
		for _, event := range update.Events {
			if index, isKnown := indexes[event.GetID()]; isKnown {
				events[index] = event
			} else {
				indexes[event.GetID()], events = len(events), append(events, event)
			}
		}
		for _, id := range update.Committed {
			isCommitted[id] = true
		}
	}
	return slices.DeleteFunc(events, func(event custody.LocalEvent) bool { return isCommitted[event.GetID()] }), nil
}
