# connectors-6: a failover to a gateway at the request limit ends `proxy`

- **Found by:** a model tester, on release 0.4.
- **Symptom:** Healthy sessions exited with `too_many_requests` after another gateway had crashed.
- **Cause:** The client took that refusal for a final result, even for a resumed or waiting call.
- **Fix:** Such a call tries the gateways in turn, once a second. Only that call moves: changing the client's current gateway would move all of its calls, and fill the next gateway's limit.
- **Test:** `TestWaitingReadLeavesGatewaysAtTheRequestLimit`.
