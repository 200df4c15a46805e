package httpapi

import (
	"encoding/json"
	"sync"

	"github.com/kovarra-orbital/passvpn/api"
)

// getDescribedBodies returns the OpenAPI description's operations by path and lower-case method.
var getDescribedBodies = sync.OnceValues(func() (map[string]map[string]struct{ RequestBody json.RawMessage }, error) {
	var description struct {
		Paths map[string]map[string]struct{ RequestBody json.RawMessage }
	}
	err := json.Unmarshal([]byte(api.OpenAPI), &description)
	return description.Paths, err
})
