package httpapi

import (
	"bufio"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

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

// rejectUnexpectedBody fails if a change that takes no body has one with a field. To ignore the field could widen the change.
func (r *request) rejectUnexpectedBody(operation endpoint) error {
	bodies, err := getDescribedBodies()
	if err != nil || operation.method == http.MethodGet || bodies[operation.path][strings.ToLower(operation.method)].RequestBody != nil {
		return err
	}
	return r.decodeOptionalBody(&struct{}{}, maxBodyBytes)
}

// decodeOptionalBody is decodeBody that leaves target unchanged if the body is empty.
func (r *request) decodeOptionalBody(target any, maxBytes int64) error {
	controller, body := http.NewResponseController(r.writer), bufio.NewReader(r.incoming.Body)
	_ = controller.SetReadDeadline(time.Now().Add(bodyReadTimeout))
	if _, err := body.Peek(1); errors.Is(err, io.EOF) {
		_ = controller.SetReadDeadline(time.Time{})
		return nil
	}
	r.incoming.Body = io.NopCloser(body)
	return r.decodeBody(target, maxBytes)
}
