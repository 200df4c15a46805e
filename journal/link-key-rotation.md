# Rotating the ground's link key

**Problem.** Every gateway has the ground's link key, and every spacecraft had its public key for life. Whoever had a removed gateway's disk and an antenna
could command the fleet for ever. The same key derives the proof for `override-recovery`. Nobody can repair a spacecraft that trusts the wrong key, and its disk may roll back at any time.

| Option | Verdict |
|---|---|
| Send the new key through the link, and store it on board | The holder of the old key can do the same first, and lock the operator out. A spacecraft with an empty disk needs the first key again, so gateways must keep every key |
| Upload a new configuration | The same two faults, by hand |
| Certificates that expire | A spacecraft takes its time from the peer that it has to judge |
| **Certificates from an offline key, with a minimum serial** | Chosen |

The initiation carries the certificate, so acceptance needs no state on board. The only state is the revocation, and losing it makes a spacecraft accept more, never less.
The next handshake restores it. The file is the signed certificate itself, so damage cannot produce a minimum that no key reaches.

- **Two steps.** With one, the first restarted gateway would revoke the key of the other two, which still lead shards. `--finish` asks every gateway for its key first.
- **Serials are at least the Unix time**, so a deployment directory from a backup can still rotate past a revocation that it has forgotten.
- **A revoked key's fence is forgotten.** Otherwise one handshake with the highest fence would refuse every leader until the spacecraft restarted.
- **Cost.** 112 bytes in each initiation, and nothing before the first rotation.

**Left.** No report lists the spacecraft that have revoked a key; a two-way pass after the last restart implies it. An earlier key works between the loss of a spacecraft's disk and its next two-way pass.
