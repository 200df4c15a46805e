# sockets-3: the HTTP proxy sent a request to the wrong spacecraft

- **Found by:** a model tester of the clients.
- **Symptom:** `curl --http2` uploaded to two spacecraft, and the first server answered early. sat-001 got both requests, and curl exited 0.
- **Cause:** `forwardRequest` relayed everything after a request with `Upgrade`, even if an early response had declined the upgrade and kept the connection open.
- **Fix:** After such a response, the tool's next byte ends the connection, as it does without `Upgrade`.
- **Test:** `TestUpgradeRequestForwardsNoBytesAfterAPersistentResponse` fails without the fix. The tester's script holds.
- **Cost:** The tool must repeat its second request. In one run curl did not, and exited 55.
