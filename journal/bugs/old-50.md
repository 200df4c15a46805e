# old-50: five weaknesses of protocols

Status: open, except for the third, which [migration-1](migration-1.md) fixed.

**Found by** model reviewers, by reading.

| Weakness | Why it remains |
|---|---|
| The spacecraft's key alone opens a recorded preload that preceded its boot's first session | Before a first exchange, that key is the only secret that the receiver has |
| A forged broadcast replaces a station's connection | A spacecraft does not know which stations listen. It causes only loss, as jamming does. Signing each frame was not attempted |
| A node connection follows a new source address | Only for an authentic packet that is the newest, so the peer's next packet moves it back. A challenge was not attempted |
| HTTPS connections never change their key | Go's crypto/tls has no call that starts a key update. Limiting a connection's bytes was not attempted |
| Each gateway answers a recorded WireGuard initiation once | Only the device can read the answer. Refusing it needs a commit before each handshake, and so no refusals without a quorum |

The first two are now [preload-2](preload-2.md) and [broadcast-1](broadcast-1.md), which have expected failures.
The last two keep this ID. With in-process peers, `TestConnectionEndsOrChangesItsKeyAtTheCipherLimit` has one key encrypt 389 GB, and in `TestNoGatewayAnswersARepeatedInitiation` a second gateway answers.
Closing an HTTPS connection at the limit was rejected without a trial: it would interrupt the uploads on it, and one without an idempotency key ends `truncated`.
