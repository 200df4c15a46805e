package fleet

// The rates in bit/s of a contact whose source states none.
const (
	DefaultUplinkBPS   = 2_000_000
	DefaultDownlinkBPS = 50_000_000
)

// ContactID identifies a contact. It survives a shift of the contact's times.
type ContactID string

// Contact is one planned pass of a spacecraft over a station, from Start (AOS) to End (LOS).
type Contact struct {
	ID         ContactID `json:"id,omitempty"`
	Station    string    `json:"station"`
	Spacecraft string    `json:"spacecraft"`
	Start      Time      `json:"start"`
	End        Time      `json:"end"`
	// Rates is sorted by Start, and Rates[0].Start equals the contact's Start.
	Rates []RateSegment `json:"rates"`
}

// RateSegment gives a contact's rates in bit/s from Start until the next
// segment. An UplinkBPS of 0 is receive-only.
type RateSegment struct {
	Start       Time   `json:"start"`
	UplinkBPS   uint64 `json:"uplink_bps"`
	DownlinkBPS uint64 `json:"downlink_bps"`
}

// GetRate returns the segment in force at the given time, or the nearest one.
func (c *Contact) GetRate(at Time) RateSegment {
	current := c.Rates[0]
	for _, segment := range c.Rates[1:] {
		if segment.Start <= at {
			current = segment
		}
	}
	return current
}

// ContainsTime reports whether the contact is in progress at that time.
func (c *Contact) ContainsTime(at Time) bool { return c.Start <= at && at < c.End }
