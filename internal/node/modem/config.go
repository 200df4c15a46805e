package modem

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"

	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/plan"
)

// The values of Config.Protocol.
const (
	ProtocolUDP  = "udp"
	ProtocolKISS = "kiss"
)

const (
	minFrameBytes = 32
	maxFrameBytes = 9000
)

// Config is an adapter's configuration file.
type Config struct {
	node.Config
	// Client names the one station or spacecraft that may use the modem.
	Client string `json:"client"`
	// Spacecraft, unless empty, limits a station's modem to the contacts of these spacecraft.
	Spacecraft []string `json:"spacecraft,omitempty"`
	Protocol   string   `json:"protocol"`
	// ModemAddress is the KISS server, or the destination of UDP frames.
	ModemAddress netip.AddrPort `json:"modem_address"`
	// ReceiveAddress is the local address to which the modem sends UDP frames.
	ReceiveAddress netip.AddrPort `json:"receive_address,omitzero"`
	// FrameBytes is the size limit of a modem frame, including any AX.25 header.
	FrameBytes int `json:"frame_bytes"`
	// IsFrameSizeFixed pads every modem frame to FrameBytes.
	IsFrameSizeFixed bool `json:"is_frame_size_fixed,omitempty"`
	// FrameOverheadBytes is the airtime that the modem adds to each frame, in bytes at the rate of transmission.
	FrameOverheadBytes int    `json:"frame_overhead_bytes,omitempty"`
	UplinkBPS          uint64 `json:"uplink_bps"`
	DownlinkBPS        uint64 `json:"downlink_bps"`
	// AX25Source and AX25Destination, if set, make each modem frame an AX.25 UI frame between these call signs.
	AX25Source      string `json:"ax25_source,omitempty"`
	AX25Destination string `json:"ax25_destination,omitempty"`
}

func checkRange[T int | uint64](key string, value, minimum, maximum T) error {
	if value < minimum || value > maximum {
		return fmt.Errorf("%s is %d, expected %d to %d", key, value, minimum, maximum)
	}
	return nil
}

// Validate reports the first invalid setting.
func (c *Config) Validate() error {
	switch {
	case c.ListenAddress == "":
		return errors.New("listen_address is missing")
	case c.Client == "":
		return errors.New("client is missing")
	case c.Protocol != ProtocolUDP && c.Protocol != ProtocolKISS:
		return fmt.Errorf("protocol is %q, expected %s or %s", c.Protocol, ProtocolUDP, ProtocolKISS)
	case c.ModemAddress.Port() == 0:
		return errors.New("modem_address is missing or has port 0, expected IP:port")
	case (c.Protocol == ProtocolUDP) != (c.ReceiveAddress.Port() != 0):
		return errors.New("receive_address must be IP:port with protocol udp, and absent with protocol kiss")
	}
	_, err := buildAX25Header(c.AX25Source, c.AX25Destination)
	return cmp.Or(checkRange("frame_bytes", c.FrameBytes, minFrameBytes, maxFrameBytes), checkRange("frame_overhead_bytes", c.FrameOverheadBytes, 0, maxFrameBytes),
		checkRange("uplink_bps", c.UplinkBPS, minRateBPS, plan.MaxRateBPS), checkRange("downlink_bps", c.DownlinkBPS, minRateBPS, plan.MaxRateBPS), err)
}
