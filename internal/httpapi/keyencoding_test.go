package httpapi_test

import "testing"

func TestIdempotencyKeyThatIsNotUTF8IsRejected(t *testing.T) {
	c := newCaller(t)
	for _, key := range []string{"capture-\xe4", `capture-\ufffd`, `capture-\udce4`} {
		c.expectError(400, "POST /v1/streams", `{"target": "sat-001", "port": 7, "idempotency_key": "`+key+`"}`)
	}
	c.openStream(`{"target": "sat-001", "port": 7, "idempotency_key": "capture-ä"}`)
}
