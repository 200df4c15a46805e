package api

// Grant allows something to an account, which from then on may do only what its grants allow.
type Grant struct {
	// ID is assigned by the server, and is the same for equal grants.
	ID string `json:"id,omitempty"`
	// Account is an account's name, or group:NAME for a group of the customer's identity provider.
	Account string `json:"account"`
	// Customer is needed only for an operator's grant to a group.
	Customer string `json:"customer,omitempty"`
	// Targets has payloads' addresses, and patterns for the names of payloads or their spacecraft.
	Targets []string `json:"targets,omitempty"`
	// Ports has TCP and UDP ports, ranges such as 8000-8099, or *.
	Ports []string `json:"ports,omitempty"`
	// ReadPaths and WritePaths have patterns for paths in the agent's directory, or for repositories after registry://. Each also covers what is below it.
	ReadPaths  []string `json:"read_paths,omitempty"`
	WritePaths []string `json:"write_paths,omitempty"`
	// AllowsExec allows run jobs and checks.
	AllowsExec bool `json:"allows_exec,omitempty"`
	// MissingStationCount, in the response to an addition, is as in Removal.
	MissingStationCount int `json:"missing_station_count,omitempty"`
}
