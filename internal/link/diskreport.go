package link

import "github.com/kovarra-orbital/passvpn/internal/link/chunk"

// DiskStore is a Store that knows the state of its disk.
type DiskStore interface {
	// IsDiskFull reports whether a lack of disk space pauses the received streams of any customer.
	IsDiskFull() bool
}

// diskReport carries the state of the spacecraft's disk in the control lane's probes, which need no commit and repeat every timeSyncInterval.
type diskReport struct {
	// store is nil unless the Store is a DiskStore.
	store DiskStore
	// isPeerFull is from the segment segmentNumber of this session.
	isPeerFull    bool
	segmentNumber uint64
}

func (r *diskReport) fillProbe(sent *chunk.Probe) {
	if r.store != nil {
		sent.HasDiskState, sent.IsDiskFull = true, r.store.IsDiskFull()
	}
}

func (r *diskReport) receiveProbe(segmentNumber uint64, received *chunk.Probe) {
	if received.HasDiskState && segmentNumber >= r.segmentNumber {
		r.isPeerFull, r.segmentNumber = received.IsDiskFull, segmentNumber
	}
}
