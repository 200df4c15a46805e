# tunnels-4: `webhook` did not post its backlog while no gateway answered

- **Found by:** a model tester of the clients and connectors.
- **Symptom:** With all gateways down, an endpoint that had recovered got no post in 75 s.
- **Cause:** The backlog was retried only after a successful listing of events.
- **Fix:** `fetchPage` retries the backlog while it waits for the listing.
- **Test:** `TestBacklogIsPostedWhileNoGatewayAnswers` fails without the fix. With separate processes the event is posted.
- **Cost:** None measured.
