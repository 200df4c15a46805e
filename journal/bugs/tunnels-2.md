# tunnels-2: a `pull` of more than 64 sources queued only 64 requests

Fixed since, by [the redesign of pulls](../pulls.md). The rest describes 0.3.

Status: open (expected failure `tunnels-2`). The fix below and its test were removed, because it caused [redial-4](redial-4.md). The interruption message stays true.

- **Found by:** a model tester of the clients and connectors.
- **Symptom:** A pull of 100 sources was interrupted in a gap. After a pass, its repeat stored 64 files.
- **Cause:** Each source held one of 64 slots until its reply was stored.
- **Failed attempt:** Such a pull first saved every request, and then collected 64 at a time. Without the limit, it could exceed an account's 1,024 requests in progress. An interruption says if a request may be unsaved.
- **Test:** The expected failure `tunnels-2`. With the attempt and separate processes, the repeat stored 100 files.
- **Cost:** Above 64 sources, one more query for each, and partial files are hashed twice. A reply can still wait on the gateways behind 64 sources of other spacecraft.
