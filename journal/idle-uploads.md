# Uploads that are idle in a gap

Written after the fact.

## Problem

Keeping both TCP connections open is not enough, because applications have timeouts too. A prototype relay held all bytes for 150 s in the middle
of a transfer, once for each tool, with default settings. ssh, scp, rsync, a curl GET and a skopeo push survived. A curl PUT to nginx failed with 408,
because `client_body_timeout` is 60 s. The rest of such an upload is already saved, and could never be delivered.

## Options

| Option | Assessment |
|---|---|
| Raise the server's timeout | Works, but every customer must change every server on board |
| Connect only when the whole stream is on board | Not built: a client that waits for a reply never finishes its stream |
| TCP keepalives | The application does not see them |
| Hold back the last bytes, and release one every 20 s (chosen) | The PUT survived in the prototype. 512 bytes cover 170 minutes |

Bytes are held only while more of the stream waits on the ground, so a complete command is never delayed. The first 3,584 bytes are never held, so that request
headers arrive whole. `TestPUTToNginxSurvivesGapLongerThanItsBodyTimeout` checks this with a real nginx.

## Costs, and what it does not solve

- The held bytes are [4 % of a 30 s pass at 9.6 kbit/s](pass-yield.md#what-remains), and are regained in the next pass.
- The benchmark's drain first counted each released byte as progress, [a wrong guess](benchmark-runner.md#wrong-guesses).
- A timeout on a whole exchange still expires. In the prototype, a gap during an ssh login or a TLS handshake ended the connection.
