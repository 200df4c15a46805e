package deploy

import (
	"fmt"
	"net"
	"slices"
	"strconv"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/recorder"
)

const firstRecorderPort = 7410

// RecorderEntry is a recorder in a fleet file. See BuildRecord for the default address.
type RecorderEntry struct {
	fleet.Recorder
	// LimitBytes is the setting of its configuration.
	LimitBytes uint64 `json:"limit_bytes,omitempty"`
}

// BuildRecord returns the recorder's registry record. Without an address, the recorder
// shares the machine of its stations, and gets the first loopback port that none of others has.
func (e RecorderEntry) BuildRecord(others []fleet.Recorder) (fleet.Recorder, error) {
	record := e.Recorder
	if len(record.Stations) == 0 {
		return record, fmt.Errorf("recorder %q has no stations, expected at least one", e.Name)
	}
	for port := firstRecorderPort; record.Address == ""; port++ {
		address := net.JoinHostPort("127.0.0.1", strconv.Itoa(port))
		if !slices.ContainsFunc(others, func(other fleet.Recorder) bool { return other.Address == address && other.Name != e.Name }) {
			record.Address = address
		}
	}
	return record, checkAddress("address of recorder "+e.Name, record.Address)
}

// WriteRecorder is WriteNode for a recorder. A limitBytes of 0 keeps the limit of its existing configuration.
func (d *Directory) WriteRecorder(record *fleet.Recorder, limitBytes uint64) error {
	if err := d.writeRestoredGeneration(record.Name); err != nil {
		return err
	}
	var config recorder.Config
	return d.writeNodeFiles(record.Name, fleet.RoleRecorder, nil, &config, &config.Config, func() {
		config.Peers, config.ListenAddress = d.ListGatewayAddresses(), getListenAddress(record.Address)
		if limitBytes != 0 {
			config.LimitBytes = limitBytes
		}
	})
}
