package fleet

import (
	"fmt"
	"strconv"
)

// Coordinate is an optional number of degrees. Unlike a float64, it does not read null as 0.
type Coordinate struct {
	Degrees float64
	IsSet   bool
}

// UnmarshalJSON implements json.Unmarshaler.
func (c *Coordinate) UnmarshalJSON(text []byte) error {
	degrees, err := strconv.ParseFloat(string(text), 64)
	if err != nil {
		return fmt.Errorf("a station's latitude or longitude is %.40s, expected a number of degrees", text)
	}
	*c = Coordinate{degrees, true}
	return nil
}
