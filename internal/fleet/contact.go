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
	Rates []RatePeriod `json:"rates"`
}

// RatePeriod gives a contact's rates in bit/s from Start until the next
// period. An UplinkBPS of 0 is receive-only.
type RatePeriod struct {
	Start       Time   `json:"start"`
	UplinkBPS   uint64 `json:"uplink_bps"`
	DownlinkBPS uint64 `json:"downlink_bps"`
}

// GetRate returns the period in force at the given time, or the nearest one.
func (c *Contact) GetRate(at Time) RatePeriod {
	current := c.Rates[0]
	for _, period := range c.Rates[1:] {
		if period.Start <= at {
			current = period
		}
	}
	return current
}

// ContainsTime reports whether the contact is in progress at that time.
func (c *Contact) ContainsTime(at Time) bool { return c.Start <= at && at < c.End }
