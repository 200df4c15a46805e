# audit3-2: a delivered connection later gets an `expired` event

- **Found by:** a model tester. The entry of `core-3` had noted it.
- **Symptom:** A SYN waited in a paused gateway's socket while its connection was delivered through another. On a port with a lifetime of 9 s, the same address and port then got `expired` from a second, empty stream, which invites a second send. The guarantees say that such a stream ends `cancelled`.
- **Cause:** Only the edge's handshake timeout of 90 s cancelled the stream, and a shorter lifetime ended it first.
- **Fix:** Only its handshake decides a tentative connection: its deadline is renewed until the edge confirms or cancels it. The leader sets `Expire.PostponesTentative` once no gateway runs 0.4, so earlier logs replay unchanged.
- **What failed:** A first fix cancelled the stream at its deadline. In a fault run, a client that had connected just before all gateways lost power then got `cancelled`, which it had not asked for.
- **Test:** `TestConnectionDoesNotExpireDuringItsHandshake`, `TestLeaderExpiresNoConnectionDuringItsHandshake`.
