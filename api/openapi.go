package api

import _ "embed" // for go:embed

// OpenAPI is the OpenAPI 3.1 description of the HTTP API, in JSON.
//
//go:embed openapi.json
var OpenAPI string
