# backlog-1: an idle `connect` received nothing after a restore

**Found by** a model tester of the operator's procedures, as a lead: 130 s without a payload's traffic, in 2 of 6 restores with under 1 s of downtime.

**Symptom.** Datagrams expired as `unreachable`, and a payload's connection waited. With `connect` paused during the restore, 5 of 14 runs received nothing for the 30 s that they waited, as did 2 of 7 of 73b1aa6.
Without the pause, 0 of 6 did, but 5 took 5 to 6 s.

**Cause.** A restarted gateway starts a handshake with its devices. A restored one knows neither their endpoints nor their sessions. An idle `connect` started a handshake only if its health probes saw the outage, or selected
another gateway; the log of a failed run had neither notice. Otherwise it sent keepalives on the lost session until WireGuard's rekey.

**Fix.** At a `restored` event, `connect` pings its gateway in the tunnel, and starts a handshake unless that answers. The ping keeps a working session, since a recovery override gives the same event.
A periodic ping was not tried: it would add a timer, and traffic from every idle device.

**Test.** `TestIdleSessionStartsAHandshakeAfterARestore` failed in 6 of 7 runs without the fix. The run that passed shared the machine with ten clusters, and was not examined; a change of gateway after a slow probe would explain it.
On real processes, 10 of 10 runs with the pause and 6 of 6 without it now receive within 2 s.

**Cost.** Up to three pings and one handshake for each event.

**A limit** remains for an idle stock WireGuard client, which reads no events. A model that did not write this fix judged it, with wireguard-go:

| Gateways were down for | First datagram after access resumed |
|---|---|
| Under 1 s | 130 s |
| 210 s | 1.9 s |

A client's session ends after 180 s, and its next keepalive, within 25 s, starts a handshake. So only a restore that ends within 3.5 minutes of the loss of every disk waits at all, and each datagram meanwhile gets `datagram_expired`.
Two remedies were rejected on paper. Endpoints in the backup miss every client that has restarted or moved since, so the limit would stay. A handshake in answer to a keepalive that cannot be authenticated
would need one initiation for each device, sent to an address that anyone can name.
