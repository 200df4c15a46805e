# Rotating the gateways' WireGuard key

**Problem.** All gateways share one key, so a removed machine could pose as a gateway for ever.

| Option | Assessment |
|---|---|
| Replace the key everywhere at once | Not built. Every tunnel is down until its user acts, and during a rolling restart a takeover fails |
| Distribute the key through the registry | Not built. It would need no restart, but puts a private key into the replicated log and backups |
| Two keys in the configuration, for as long as the operator chooses | Chosen. It costs two rolling restarts |

MAC1 of a client's initiation says which key it is for, so the second key costs one hash. A gateway that initiates does not know the client's key.
It sends one initiation for each, and the client ignores one. Replicating the key with the device's owner would save that, only during a rotation.

A [session index](lost-sessions.md) is encrypted under the key of its own handshake. Every gateway that can serve the client can therefore read it, in the middle of either restart.

**Limit.** `--finish` asks one gateway whether it has the new key, and does not check that all clients have it. `previous_key_sessions` shows only the connected ones.
